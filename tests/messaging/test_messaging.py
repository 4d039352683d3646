"""Messages, communicators and recovery, with real processes."""

import re
import time

import pytest

from harness.cases import everyone, passed
from harness.process import eventually

LAYOUTS = pytest.mark.parametrize("machines", [1, 4])


@LAYOUTS
@pytest.mark.parametrize("program, threads", [("messages", 0), ("threads", 1)])
def test_live_ranks(mpi, program, threads, machines):
    words = ["all", f"threads={threads}"]
    result = mpi.run(f"messaging/{program}", *words, ranks=4, machines=machines)
    assert passed(result) == everyone(4)


def test_the_launcher_chooses_the_initial_error_handler(mpi):
    options = ["--initial-errhandler", "mpi_errors_return"]
    assert mpi.run("messaging/initial_handler", options=options).stdout == "returned\n" * 2
    assert mpi.run("messaging/initial_handler", check=False).returncode != 0


@pytest.mark.parametrize("ranks, machines", [(4, 1), (11, 4)])
def test_communicators(mpi, ranks, machines):
    result = mpi.run("messaging/communicators", "all", ranks=ranks, machines=machines)
    assert passed(result) == everyone(ranks)


@LAYOUTS
@pytest.mark.parametrize(
    "case, dead",
    [
        ("calls_on_a_dead_peer_fail", [3]),
        ("the_receiver_of_a_stream_dies", [3]),
        ("the_sender_of_a_stream_dies", [3]),
        ("wildcards_wait_for_an_acknowledgment", [3]),
        ("waitall_returns_at_the_first_failure", [3]),
        ("a_revocation_outlives_its_rank", [0]),
        ("calls_that_keep_failing_still_hear_of_a_revocation", [3]),
        ("a_failed_receive_leaves_its_buffer_alone", []),
        ("a_failed_send_gives_no_later_bytes_away", []),
        ("agreement_reports_a_death_until_all_acknowledge", [3]),
    ],
)
def test_deaths(mpi, case, dead, machines):
    result = mpi.run("messaging/deaths", case, ranks=4, machines=machines)
    assert passed(result) == everyone(4, but=dead)


@pytest.mark.parametrize(
    "seed, ranks, machines", [(1, 12, 1), (2, 12, 6), (3, 24, 4), (4, 84, 7), (5, 201, 3)]
)
def test_survivors_are_told_the_same(mpi, seed, ranks, machines):
    case = "recovery_survives_deaths_midway"
    result = mpi.run("messaging/deaths", case, f"seed={seed}", ranks=ranks, machines=machines)
    digests = re.findall(r"^digest (\w+)$", result.stdout, re.M)
    assert passed(result) == [*range(2, ranks, 3)]
    assert len(digests) == ranks // 3
    assert len(set(digests)) == 1


@pytest.mark.parametrize(
    "case, ranks, machines",
    [
        ("every_wait_ends", 19, 1),
        ("every_wait_ends", 19, 4),
        ("waits_that_can_end_are_left_alone", 5, 2),
    ],
)
def test_a_rank_gives_up_and_finalizes(mpi, case, ranks, machines):
    threads = f"threads={int(case != 'every_wait_ends')}"
    result = mpi.run("messaging/finalized_peers", case, threads, ranks=ranks, machines=machines)
    assert passed(result) == everyone(ranks)


def test_a_cut_that_heals_is_ridden_out(mpi, network, tmp_path):
    net = network(2)
    healed = tmp_path / "healed"
    case = "a_cut_that_heals_is_ridden_out"
    hosts = net.start(mpi, "messaging/cuts", case, f"healed={healed}", ranks=2)
    for host in hosts:
        host.wait_for("ready")
    net.isolate(1)
    time.sleep(7)
    eventually(lambda: any("is unreachable" in host.output for host in hosts))
    net.heal()
    healed.touch()
    assert [passed(host.wait()) for host in hosts] == [[0], [1]]


def test_a_cut_off_outlasts_the_cut(mpi, network, tmp_path):
    net = network(2)
    healed = tmp_path / "healed"
    case = "a_cut_off_outlasts_the_cut"
    shape = {"ranks": 2, "options": ["--expel-after", 5]}
    hosts = net.start(mpi, "messaging/cuts", case, f"healed={healed}", **shape)
    for host in hosts:
        host.wait_for("ready")
    net.isolate(1)
    for host in hosts:
        host.wait_for("told")
    net.heal()
    time.sleep(5)  # the contract's bound for a machine that returns
    healed.touch()
    results = [host.wait(check=False) for host in hosts]
    assert [passed(result) for result in results] == [[0], [1]]
    assert all(result.returncode == 1 and "no majority" in result.stderr for result in results)


def test_the_majority_goes_on_and_the_minority_is_told(mpi, network):
    net = network(3)
    case = "the_majority_goes_on_and_the_minority_is_told"
    hosts = net.start(mpi, "messaging/cuts", case, ranks=3, options=["--expel-after", 5])
    for host in hosts:
        host.wait_for("ready")
    net.isolate(2)
    hosts[2].wait_for("told")
    assert [passed(host.wait()) for host in hosts[:2]] == [[0], [1]]
