"""Long transfers go on between MPI calls, and end as ever when a fault strikes meanwhile."""

import signal

import pytest

from harness.cases import everyone, passed
from harness.faults import Job

PROGRAM = "messaging/deputy"


@pytest.mark.parametrize("threads", [0, 1])
def test_transfers_go_on_between_calls(mpi, tmp_path, threads):
    result = mpi.run(PROGRAM, "all", f"threads={threads}", ranks=3, machines=3, cwd=tmp_path)
    assert passed(result) == everyone(3)


def test_calls_of_another_thread(mpi):
    case = ["another_thread_asks_whether_mpi_runs", "threads=serialized"]
    assert passed(mpi.run(PROGRAM, *case, ranks=2, machines=2)) == everyone(2)


@pytest.mark.parametrize("held", [0, 1], ids=["sender", "receiver"])
@pytest.mark.parametrize("fault", ["own_death", "peers_machine", "revocation", "pause"])
def test_a_fault_in_mid_stream(mpi, points, tmp_path, fault, held):
    deputy = points.hold("deputy_takes_input", skip=2)
    job = Job(mpi, PROGRAM, f"fault={fault}", f"held={held}", ranks=3, machines=3, cwd=tmp_path)
    process = deputy.wait()
    dead = {"own_death": [held], "peers_machine": [1 - held]}.get(fault, [])
    if fault == "own_death":
        job.signal(signal.SIGKILL, [process])
    elif fault == "peers_machine":
        job.strike("crash", 1 - held)
    elif fault == "revocation":
        (tmp_path / "revoke").touch()
        job.await_lines("has returned", [1 - held])
    else:
        job.signal(signal.SIGSTOP, [process])
    deputy.release()
    if fault == "pause":
        job.signal(signal.SIGCONT, [process])
    (tmp_path / "struck").touch()
    assert passed(job.processes[0].wait()) == everyone(3, but=dead)


@pytest.mark.parametrize(
    "leaver, way, status", [(1, "exit", 3), (1, "abort", 3), (0, "abort", 3), (1, "wait", 139)]
)
def test_an_unmapped_buffer_kills_no_rank_between_calls(mpi, points, tmp_path, leaver, way, status):
    halted = points.watch("deputy_halted")
    job = mpi.start(PROGRAM, f"leaver={leaver}", f"way={way}", ranks=2, machines=2, cwd=tmp_path)
    halted.wait()
    (tmp_path / "halted").touch()
    assert job.wait(check=False).returncode == status, job.output
