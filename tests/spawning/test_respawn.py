"""MPIX_Comm_respawn, with a death at each of its stages."""

import os
import re
import signal

import pytest

from harness.cases import passed
from harness.faults import deliver
from harness.process import eventually
from spawning.members import (
    ERR_OTHER,
    ERR_SPAWN,
    NO_SPARE,
    PROC_FAILED,
    UNREACHABLE,
    begin,
    result,
    together,
)

RANK_UNREACHABLE = 2


def living(members):
    return [member for member in members if not member.has_ended()]


def heal(job, members):
    """Respawns the dead among a whole communicator's members. Returns all, by number."""
    survivors = living(members)
    assert together(survivors, "respawn") == 0
    whole = survivors + job.joined(len(members) - len(survivors))
    assert together(whole, "describe") == together(whole, "agree") == 0
    return sorted(whole, key=lambda member: member["rank"])


def test_new_ranks_take_the_numbers_and_programs_of_the_dead(mpi, start):
    last = [":", "-n", 1, "-env", "MARK", "own", mpi.program("spawning/member"), "word=last"]
    job = start("word=usual", *last, ranks=7, machines=4, env={"MARK": "shared"})
    assert {member["name"] for member in job.first} == {"MPI_COMM_WORLD"}
    together(job.first, "split 4")
    outsiders, group = job.first[:4], job.first[4:]
    for member in outsiders:
        member.strike("pause")
    group[0].strike("kill")
    group[3].strike("kill")
    assert group[1].do("revoke") == 0
    whole = heal(job, group)
    assert whole[1:3] == group[1:3]
    facts = ["rank", "size", "name", "returns", "world", "program", "word", "mark"]
    assert [[member[fact] for fact in facts] for member in whole] == [
        [0, 4, "group 1", 1, [0, 2], 0, "usual", "shared"],
        [1, 4, "group 1", 1, [5, 8], 0, "usual", "shared"],
        [2, 4, "group 1", 1, [6, 8], 0, "usual", "shared"],
        [3, 4, "group 1", 1, [1, 2], 1, "last", "own"],
    ]
    assert (together(whole, "failed"), together(group[1:3], "failed_earlier")) == (0, 2)
    outsiders[0].wake()
    outsiders[2].wake()
    job.finish(outsiders + whole)


@pytest.mark.parametrize("order", ["respawn", "spawn 0 1"])
def test_a_new_rank_that_has_ended_excuses_no_later_loss(start, order):
    job = start(ranks=2, machines=3, spare=1)
    if order == "respawn":
        job.first[1].strike("kill")
        job.first[1].await_end()
    callers = living(job.first)
    assert together(callers, order) == 0
    (new,) = job.joined(1)
    assert new.do("failed") == together([*callers, new], "disconnect") == new.do("finalize") == 0
    new.await_end()
    for caller in callers:
        caller.strike("kill")
    ended = job.process.wait(check=False)
    assert ended.returncode == 137, str(ended)


def test_a_new_rank_that_has_parted_excuses_no_loss_while_it_finalizes(start):
    job = start(ranks=2, machines=2)
    job.first[1].strike("kill")
    job.first[1].await_end()
    caller, new = heal(job, job.first)
    assert new.do("free") == 0
    new.begin("finalize")
    job.await_status(2, lambda found: found["state"] == "finalized")
    caller.strike("kill")
    ended = job.process.wait(check=False)
    assert ended.returncode == 137, str(ended)


@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_a_spawned_rank_that_noticed_one_loss_excuses_no_later_one(start, fault):
    job = start(ranks=2, machines=3, spare=1)
    assert together(job.first, "spawn 0 1") == 0
    (new,) = job.joined(1)
    assert new.do("failed") == 0
    job.first[1].strike("kill")
    together([job.first[0], new], "disconnect")
    assert new.do("finalize") == 0
    new.await_end()
    job.first[0].strike(fault)
    assert job.process.wait(check=False).returncode == 137


@pytest.mark.parametrize("fault, status", [("kill", 137), ("crash", 1)])
def test_a_first_rank_that_has_ended_excuses_no_later_loss(start, fault, status):
    job = start(ranks=1, machines=3, spare=2)
    assert together(job.first, "spawn 0 1") == 0
    (new,) = job.joined(1)
    assert job.first[0].do("failed") == together([*job.first, new], "disconnect") == 0
    assert job.first[0].do("finalize") == 0
    job.first[0].await_end()
    job.await_status(0, lambda found: found["state"] == "ended")
    new.strike(fault)
    assert job.process.wait(check=False).returncode == status


def test_with_no_failure_it_starts_nothing(start):
    job = start(ranks=3, machines=3)
    job.first[0].do("revoke")
    assert heal(job, job.first) == job.first
    together(job.first, "exercise")
    job.finish(job.first)


@pytest.mark.parametrize("machines, threads", [(1, 0), (2, 1), (4, 0)])
def test_promises_hold_while_every_rank_is_replaced(start, machines, threads):
    job = start(f"threads={threads}", ranks=4, machines=machines)
    members = job.first
    for holder in (0, 1, 2, 3, 0, 1):
        members[holder - 1].do(f"send {holder} -5")  # which its successor must not get
        begin(members, f"lose_holder {holder} {(holder - 1) % 4}")
        members[holder].await_end()
        assert result(living(members)) == 0
        members = heal(job, members)
        together(members, "exercise")
    job.finish(members)


def test_a_job_outlives_the_machines_of_its_first_ranks(start):
    job = start(ranks=4, machines=5, spare=3)
    members = job.first
    for victim in job.first[::2]:
        victim.strike("crash")
        eventually(lambda: len(living(members)) == 2)
        members = heal(job, members)
    together(members, "exercise")
    job.finish(members)


def test_of_two_groups_one_gets_all_the_slots_and_the_other_may_try_again(start):
    job = start(ranks=8, machines=5, spare=1)
    together(job.first, "split 4")
    job.first[2].strike("crash")
    job.first[6].strike("crash")
    groups = job.first[:2], job.first[4:6]
    begin(groups[0] + groups[1], "respawn")
    winners, losers = sorted(groups, key=result)
    assert (result(winners), result(losers)) == (0, NO_SPARE)
    guests = job.joined(2)
    begin(guests, "finalize")
    assert together(winners, "free") == result(guests) == 0
    assert together(losers, "respawn") == 0
    job.finish(winners + losers + job.joined(2))


@pytest.mark.parametrize("loss", ["exit", "kill"])
def test_a_loss_before_mpi_init_fails_the_call_and_not_the_job(start, loss):
    job = start(ranks=4, machines=2)
    survivors = job.first[::2]
    for victim in job.first[1::2]:
        victim.strike("kill")
    # One that is called off may start only after the call has failed.
    for obstacle in ["refuse.4", "refuse.5"] if loss == "exit" else ["hold"]:
        (job.folder / obstacle).touch()
    begin(survivors, "respawn")
    if loss == "kill":
        early, late = job.started(2)
        early.release()
        job.await_wait_for_one(0)
        late.strike("kill")
        early.await_end()
        job.hold(False)
    assert result(survivors) == ERR_SPAWN
    job.finish(heal(job, job.first))


def reach(job, stage):
    """Takes a respawn of ranks 3 and 4 to a stage, with rank 0 asking. Returns the new ranks."""
    callers = job.first[:3]
    for victim in job.first[3:5]:
        victim.strike("kill")
    job.hold()
    if stage == "voting":  # rank 2 votes in the first agreement, and not in the second
        callers[2].begin("respawn")
        job.await_wait(2, [0])
        callers[2].strike("pause")
    begin(callers[:2] if stage == "voting" else callers, "respawn")
    new = job.started(2)
    if stage == "welcomed":
        new[0].release()
        job.await_wait_for_one(0)
    elif stage == "voting":
        for member in new:
            member.release()
        job.await_wait(0, [2])
    return new


STAGES = pytest.mark.parametrize("stage", ["starting", "welcomed", "voting"])


@STAGES
@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_if_the_asker_dies_its_ranks_end_and_another_asks(start, stage, fault):
    job = start(ranks=5, machines=6, spare=1)
    orphans = reach(job, stage)
    job.first[0].strike(fault)
    if stage == "voting":
        job.first[2].wake()
    for member in orphans:
        member.await_end()
        assert not member.has_left_init()
    job.hold(False)
    assert result(job.first[1:3]) == 0
    new = job.joined(3)
    assert [member["rank"] for member in new] == [0, 3, 4]
    assert together(job.first[1:3] + new, "agree") == 0
    job.finish(job.first[1:3] + new)


def start_on_five_hosts(start, network):
    """Ranks 0 and 1 are on host 0, and 2 and 3 on host 1. Ranks 4 and 5 are dead."""
    net = network(5)
    job = start(ranks=6, spare=2, net=net)
    assert together(job.first, "agree") == 0
    for victim in job.first[4:]:
        victim.strike("kill")
    eventually(lambda: all(member.do("failed") == 2 for member in job.first[:4]))
    return net, job


def take_over_after_a_crash(net, job, orphans):
    job.process = job.processes[1]
    job.first[0].strike("crash")
    for member in orphans:
        member.await_end()
        assert not member.has_left_init()
    assert net.has_dropped([0, 1]) and result(job.first[2:4]) == 0
    members = job.first[2:4] + job.joined(4)
    assert together(members, "agree") == 0
    job.finish(members)


def test_paused_ranks_end_although_the_decision_to_start_them_died_with_the_asker(start, network):
    net, job = start_on_five_hosts(start, network)
    asker, neighbour, *others = job.first[:4]
    begin([asker, *others], "respawn")
    job.await_wait(0, [1])
    net.cut([0], [1])
    neighbour.begin("respawn")
    orphans = job.started(2)
    job.await_wait(0, [2, 3])
    for member in orphans:
        member.strike("pause")
    take_over_after_a_crash(net, job, orphans)


def test_no_rank_leaves_mpi_init_on_a_decision_that_can_die_with_the_asker(start, network):
    net, job = start_on_five_hosts(start, network)
    asker, neighbour, *others = job.first[:4]
    neighbour.begin("respawn")
    job.await_wait(1, [0])
    neighbour.strike("pause")
    begin([asker, *others], "respawn")
    orphans = job.started(2)
    job.await_wait(0, [1])
    net.cut([0], [1])
    neighbour.wake()
    job.await_status(0, lambda found: found["awaited"] == [2, 3] or not asker.is_busy())
    assert asker.is_busy()
    take_over_after_a_crash(net, job, orphans)


def test_a_rank_that_was_called_off_is_no_loss_even_if_it_ends_last(start):
    job = start(ranks=2, machines=5, spare=3)
    job.first[0].strike("kill")
    job.first[0].await_end()
    asker, survivor = heal(job, job.first)
    job.hold()
    begin([asker, survivor], "spawn 0 1")
    (orphan,) = job.started(1)
    machine = -os.getpgid(orphan.pid)
    assert not deliver(signal.SIGSTOP, [machine], [orphan.pid])
    asker.strike("kill")
    assert survivor.result() == PROC_FAILED and survivor.do("finalize") == 0
    survivor.await_reaping()
    os.kill(machine, signal.SIGCONT)
    job.process.wait()


def test_two_last_survivors_make_good_the_losses_that_each_knew_of(start, network):
    net = network(2)
    job = start(ranks=4, net=net)
    together(job.first, "split 2")
    pairs = []
    for pair in job.first[:2], job.first[2:]:
        for victim in pair:
            victim.strike("kill")
            victim.await_end()
            pair = heal(job, pair)
        pairs.append(pair)
    net.cut([0], [1])
    for victim, survivor in pairs:
        victim.strike("kill")
        assert survivor.do("agree") == PROC_FAILED and survivor.do("finalize") == 0
        survivor.await_reaping()
    net.heal()
    for process in job.processes:
        process.wait()


@pytest.mark.parametrize("victim", ["caller", "new rank"])
def test_a_rank_that_dies_late_in_the_call_is_a_failed_member(start, victim):
    job = start(ranks=5, machines=3)
    members = job.first[:3] + reach(job, "voting")
    members[1 if victim == "caller" else 3].strike("kill")
    members[2].wake()
    job.hold(False)
    assert result(living(members[:3])) == 0
    eventually(lambda: all(member.do("failed") == 1 for member in living(members)))
    job.finish(heal(job, members))


@STAGES
def test_if_all_callers_die_their_ranks_end_and_the_job_goes_on(start, stage):
    job = start(ranks=6, machines=3)
    together(job.first, "split 5")
    orphans = reach(job, stage)
    for caller in reversed(job.first[:3]) if stage != "voting" else job.first[:3]:
        caller.strike("kill")
    for member in orphans:
        member.await_end()
    job.hold(False)
    outsider = job.first[5]
    assert outsider.do("failed_earlier") >= 2
    assert outsider.do("spawn 0 5") == 0
    job.finish([outsider, *job.joined(5)])


def test_it_waits_for_a_member_whose_machine_is_silent(start):
    job = start(ranks=4, machines=4)
    job.first[3].strike("kill")
    job.first[2].strike("freeze")
    eventually(lambda: job.first[0].do("state 2") == RANK_UNREACHABLE)
    begin(job.first[:3], "respawn")
    job.await_wait(0, [2])
    assert job.first[0].is_busy() and job.first[1].is_busy()
    job.first[2].wake()
    assert result(job.first[:3]) == 0
    job.finish(job.first[:3] + job.joined(1))


def test_only_the_majority_respawns_or_evicts(start, network):
    net = network(4)
    job = start(ranks=3, spare=1, net=net, options=["--expel-after", 5])
    *majority, loner = job.first
    net.isolate(2)
    begin(majority, "respawn")
    assert (loner.do("respawn"), result(majority)) == (UNREACHABLE, 0)
    net.heal()
    eventually(lambda: loner.do("evict 0") == UNREACHABLE)
    assert loner.do("respawn") == UNREACHABLE
    members = majority + job.joined(1)
    assert together(members, "agree") == 0
    job.finish(members)


def test_nobody_waits_for_a_new_rank_that_has_given_up(start):
    job = start(ranks=3, machines=3)
    job.first[2].strike("kill")
    members = heal(job, job.first)
    members[2].begin("finalize")
    assert together(members[:2], "respawn") == ERR_OTHER
    job.finish(members[:2])


@pytest.mark.parametrize("machines", [1, 3])
def test_every_respawn_succeeds_whenever_a_caller_dies(mpi, machines):
    assert len(passed(mpi.run("spawning/storm", "storm", ranks=6, machines=machines))) == 6


def test_a_death_in_a_background_save_is_never_taken_for_a_cut(mpi):
    result = mpi.run("spawning/storm", "deaths_in_background_saves", ranks=3, machines=3)
    assert len(passed(result)) == 3


@pytest.mark.whole_cores
def test_the_news_of_a_death_waits_for_no_probe(mpi):
    """A probe comes after 0.5 s, and would hold up one round in twenty."""
    output = mpi.run("spawning/storm", "storm", "keep=1", "rounds=200", ranks=6, machines=3).stdout
    times = sorted(map(float, re.findall(r"respawned in (\S+) s", output)))
    assert len(times) >= 200 and times[-3] < times[len(times) // 2] + 0.4, times[-10:]
