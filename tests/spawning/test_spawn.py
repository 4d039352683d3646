"""MPI_Comm_spawn. Its arguments and MPI_Comm_spawn_multiple are in fortran/spawn.f90."""

import pytest

from spawning.members import ERR_ARG, ERR_SPAWN, PROC_FAILED, REVOKED, begin, result, together


def test_children_merge_with_their_parents_and_can_be_respawned(start):
    job = start(ranks=3, machines=3, spare=1)
    assert together(job.first, "spawn 1 3") == 0
    children = job.joined(3)
    facts = [[child[fact] for fact in ("name", "world", "universe")] for child in children]
    assert facts == [["MPI_COMM_PARENT", [rank, 3], 6] for rank in range(3)]
    assert job.first[0]["universe"] == 6
    members = job.first + children
    assert together(members, "merge") == together(members, "exercise") == 0
    members.pop().strike("kill")
    assert together(members, "respawn") == 0
    members += job.joined(1)
    assert (members[-1]["rank"], together(members, "exercise")) == (5, 0)
    job.finish(members)


def test_every_parent_gets_the_root_s_error_and_may_try_again(start):
    job = start(ranks=2, machines=2, spare=1)
    assert together(job.first, "spawn 1 3") == ERR_SPAWN
    assert together(job.first, "spawn 1 2 ./missing") == ERR_SPAWN
    assert together(job.first, "spawn 1 -1") == ERR_ARG
    assert together(job.first, "spawn 1 2") == 0
    job.finish(job.first + job.joined(2))
    assert "missing" in job.output


def test_a_revoked_communicator_or_a_failed_parent_starts_nothing(start):
    job = start(ranks=3, machines=4, spare=1)
    begin(job.first[:2], "spawn 0 1")
    job.first[2].do("revoke")
    assert result(job.first[:2]) == REVOKED
    assert together(job.first, "shrink") == 0
    job.first[2].strike("kill")
    assert together(job.first[:2], "spawn 0 1") == PROC_FAILED
    job.finish(job.first[:2])


def test_a_late_death_of_another_parent_fails_nobody(start):
    job = start(ranks=3, machines=4, spare=1)
    job.hold()
    begin(job.first, "spawn 1 1")
    (child,) = job.started(1)
    job.first[0].strike("kill")
    child.release()
    assert result(job.first[1:]) == 0
    members = [*job.first[1:], child]
    assert together(members, "merge") == PROC_FAILED
    assert together(members, "shrink") == together(members, "merge") == 0
    job.finish(members)


@pytest.mark.parametrize("has_voted", [False, True])
def test_children_live_only_if_the_root_voted_before_it_died(start, has_voted):
    job = start(ranks=3, machines=4, spare=1)
    job.hold()
    begin(job.first, "spawn 2 1")
    (child,) = job.started(1)
    if has_voted:
        job.first[0].strike("pause")
        child.release()
        job.await_wait(2, [0])
    job.first[2].strike("kill")
    if has_voted:
        job.first[0].wake()
        assert (result(job.first[:2]), child["name"]) == (0, "MPI_COMM_PARENT")
        assert child.do("failed") == 1
    else:
        assert result(job.first[:2]) == PROC_FAILED
        child.await_end()
    job.finish(job.first[:2] + [child] * has_voted)


def test_disconnected_children_finalize_alone_and_free_their_slots(start):
    job = start(ranks=2, machines=2, spare=1)
    together(job.first, "split 1")
    for parent in job.first:
        assert parent.do("spawn 0 2") == 0
        children = job.joined(2)
        assert together([parent, *children], "disconnect") == 0
        parent.strike("pause")
        assert together(children, "finalize") == 0
        parent.wake()
    job.finish(job.first)


def test_a_disconnected_child_outlives_its_parent(start):
    job = start(ranks=1, machines=2, spare=1)
    (parent,) = job.first
    assert parent.do("spawn 0 1") == 0
    children = job.joined(1)
    assert together([parent, *children], "disconnect") == parent.do("finalize") == 0
    parent.await_end()
    job.finish(children)


def test_a_connected_child_waits_in_mpi_finalize_until_its_parents_are_done_or_dead(start):
    job = start(ranks=2, machines=3, spare=1)
    assert together(job.first, "spawn 0 1") == 0
    (child,) = job.joined(1)
    child.begin("finalize")
    job.await_status(2, lambda found: found["state"] == "finalized")
    job.first[0].strike("kill")
    assert job.first[1].do("failed") <= 1
    assert child.is_busy()
    assert job.first[1].do("free") == child.result() == 0
    job.finish(job.first[1:])


def test_a_child_s_abort_ends_the_job(start):
    job = start(ranks=1, machines=2, spare=1)
    assert together(job.first, "spawn 0 1") == 0
    children = job.joined(1)
    assert together(job.first + children, "disconnect") == 0
    begin(children, "abort 7")
    assert job.process.wait(check=False).returncode == 7
