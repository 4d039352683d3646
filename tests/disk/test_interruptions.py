"""A job with a checkpoint folder that is stopped, limited or cut short."""

import os
import signal
import time

import pytest

from harness.process import eventually


@pytest.fixture
def gate(tmp_path):
    """While this file exists, the syncs of a job that has `stuck` as its environment hang."""
    return tmp_path / "stuck"


@pytest.fixture
def stuck(mpi, gate):
    return {
        "LD_PRELOAD": str(mpi.program("preload/libstuck_sync.so")),
        "STUCK_WHILE": str(gate),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }


def hold_up_a_write(job, gate):
    assert job.ask("save:1:a", "sync:a") == ["ok", "ok"]
    gate.touch()
    job.ask("save:2:a")
    eventually(lambda: gate.stat().st_size > 0)


def test_a_job_may_be_suspended_while_it_waits_for_the_folder(folder):
    folder.run("save:1:a")
    (folder.path / "job-1-0123456789abcdef").touch()
    job = folder.start("restore:a", options=["--expel-after", "5"])
    job.wait_for("does not answer")
    job.signal_all(signal.SIGSTOP)
    time.sleep(1.5)
    job.signal_all(signal.SIGCONT)
    assert "restore:a -> 1" in job.wait().stdout


def test_a_job_that_is_cut_short_says_that_a_save_is_not_on_disk(folder, gate, stuck):
    job = folder.session(env=stuck)
    hold_up_a_write(job, gate)
    os.kill(job.processes[0].pid, signal.SIGINT)
    assert "before the last save" in job.processes[0].wait(check=False).stderr
    assert folder.steps() == {"a": 1}


def test_a_pack_over_the_limit_on_file_sizes_fails_only_the_sync(folder):
    limit = ["prlimit", f"--fsize={40 << 20}"]
    job = folder.session("bytes=30000000", "create=1", ranks=2, machines=1, prefix=limit)
    assert job.ask("save:1:a", "sync:a", "restore:a") == ["ok", "io", "1"]
    result = job.finish()
    assert result.returncode == 1 and "File too large" in result.stderr


@pytest.mark.parametrize("victim", range(3))
def test_a_job_that_has_finalized_writes_every_name_although_a_machine_crashes(
    folder, gate, stuck, victim
):
    job = folder.session(env=stuck, ranks=3, machines=3)
    hold_up_a_write(job, gate)
    job.ask("save:3:b", "save:4:c")
    job.tell("")
    job.await_lines("passed", job.ranks)
    os.killpg(job.groups[victim], signal.SIGKILL)
    gate.unlink()
    assert job.finish().returncode == 0
    assert folder.steps() == {"a": 2, "b": 3, "c": 4}
