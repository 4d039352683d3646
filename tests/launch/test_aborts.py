"""Rival aborts on separate hosts, and hosts that are cut off during an abort."""

import re
import time

import pytest

from harness.faults import Job
from harness.process import eventually, state
from launch.support import times_of_ending

each = pytest.mark.parametrize

CALL_BOUND = 5
LONGEST_STAY = 2.5  # of a machine with a cut link, after an abort
EXPEL_AFTER = 5
SLACK = 1.5  # for processes to end on a busy host


def start_job(mpi, net, go, aborting, stagger=0, wrapper=()):
    """One rank on each host."""
    words = [f"go={go}", f"aborting={aborting}", f"stagger={stagger}"]
    shape = {"ranks": len(net.hosts), "machines": len(net.hosts), "net": net}
    return Job(
        mpi, "launch/aborts", *words, **shape, options=["--expel-after", EXPEL_AFTER, *wrapper]
    )


def start(*arguments, **settings):
    return start_job(*arguments, **settings).processes


def abort_at(go, instant):
    draft = go.with_suffix(".draft")
    draft.write_text(str(instant))
    draft.rename(go)
    return instant


def abort_while_the_last_is_cut_off(mpi, net, go, wrapper=()):
    job = start_job(mpi, net, go, aborting=1, wrapper=wrapper)
    net.isolate(net.hosts[-1])
    abort_at(go, time.monotonic())
    return job


def heal_after_the_abort(net, hosts, seconds):
    aborted = float(hosts[0].wait_for(r"aborts at (\S+)\n")[1])
    time.sleep(max(0, aborted + seconds - time.monotonic()))
    net.heal()


def verdict_of(host):
    """The status, and the last line, which gives the reason."""
    result = host.wait(timeout=30, check=False)
    assert result.stderr, result
    return result.returncode, result.stderr.splitlines()[-1]


def check_that_all_name_one_abort(net, hosts, aborting):
    verdicts = [verdict_of(host) for host in hosts]
    assert len(set(verdicts)) == 1, verdicts
    status, reason = verdicts[0]
    rank = status - 10
    assert 0 <= rank < aborting, verdicts
    assert reason.endswith(f"rank {rank} on {net.addresses[rank]}: MPI_Abort with code {status}")


# Of 12 hosts, not all are linked, so some hear of an abort at second hand.
@each("count, aborting", [(2, 2), (5, 3), (12, 12)])
def test_rival_aborts_give_every_host_one_status_and_reason(mpi, network, go, count, aborting):
    net = network(count)
    for stagger in (0, 0.002, 0.02):
        hosts = start(mpi, net, go, aborting, stagger)
        abort_at(go, time.monotonic() + 0.1)
        check_that_all_name_one_abort(net, hosts, aborting)
        go.unlink()


def test_an_abort_reaches_a_host_behind_a_short_cut(mpi, network, go):
    net = network(3)
    hosts = abort_while_the_last_is_cut_off(mpi, net, go).processes
    heal_after_the_abort(net, hosts, 1)
    check_that_all_name_one_abort(net, hosts, aborting=1)


@each("away", [2.8, 3.2])
def test_a_host_that_just_misses_an_abort_does_not_succeed(mpi, network, go, away):
    """The others leave after 2.5 s, when they do not yet count it as unreachable."""
    net = network(3)
    hosts = abort_while_the_last_is_cut_off(mpi, net, go).processes
    heal_after_the_abort(net, hosts, away)
    check_that_all_name_one_abort(net, hosts[:2], aborting=1)
    status, reason = verdict_of(hosts[2])
    # On a busy host the others may be late enough to tell it after all.
    assert (status, reason) == verdict_of(hosts[0]) or (status == 1 and "no majority" in reason)


def test_ranks_end_while_their_engines_await_a_silent_host(mpi, network, go):
    net = network(3)
    job = abort_while_the_last_is_cut_off(mpi, net, go)
    eventually(lambda: all(state(pid) == "Z" for pid in job.pids[:2]))
    # The engines are still there to tell it.
    net.heal()
    check_that_all_name_one_abort(net, job.processes, aborting=1)


def test_an_abort_behind_a_long_cut_fails_the_majority_if_that_has_not_expelled_it(
    mpi, network, go
):
    net = network(3)
    shape = {"ranks": 3, "machines": 3, "net": net}
    hosts = Job(mpi, "launch/aborts", f"go={go}", "aborting=1", **shape).processes
    net.isolate(0)
    abort_at(go, time.monotonic())
    heal_after_the_abort(net, hosts, LONGEST_STAY + SLACK)
    check_that_all_name_one_abort(net, hosts, aborting=1)


def test_a_wrapper_has_time_to_clean_up_after_its_rank_was_ended_early(mpi, network, go):
    net = network(3)
    wrapper = ["sh", "-c", '"$@"; sleep 0.4; echo cleaned up', "wrapper"]
    job = abort_while_the_last_is_cut_off(mpi, net, go, wrapper)
    eventually(lambda: state(job.pids[1]) == "Z")
    net.heal()
    assert "cleaned up" in job.processes[1].wait(check=False).stdout


def test_an_abort_goes_round_a_cut_link_and_does_not_wait_for_it(mpi, network, go):
    net = network(4)
    hosts = start(mpi, net, go, aborting=2)
    net.cut([0], [1])
    aborted = abort_at(go, time.monotonic() + 0.1)
    assert max(times_of_ending(hosts)) - aborted < LONGEST_STAY + SLACK
    check_that_all_name_one_abort(net, hosts, aborting=2)


# After 3 s the cut has not been noticed yet, and the stay that follows ends past the calls' bound.
@each("lead", [0, 3])
def test_a_long_cut_delays_neither_an_abort_nor_a_call_past_its_bound(mpi, network, go, lead):
    net = network(5)
    hosts = start(mpi, net, go, aborting=2)
    net.isolate(4)
    cut = time.monotonic()
    aborted = abort_at(go, cut + lead + 0.1)
    ended = times_of_ending(hosts)

    check_that_all_name_one_abort(net, hosts[:4], aborting=2)
    assert max(ended[:4]) - aborted < LONGEST_STAY + SLACK
    for host, end in zip(hosts[2:], ended[2:]):
        failed = re.search(r"a call failed at (\S+)", host.output)
        assert (float(failed[1]) if failed else end) - cut < CALL_BOUND, host.output
    status, reason = verdict_of(hosts[4])
    assert status == 1 and "no majority" in reason
    assert ended[4] - cut < EXPEL_AFTER + CALL_BOUND + SLACK
