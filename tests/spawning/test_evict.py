"""MPIX_Comm_evict."""

from spawning.members import ERR_RANK, PROC_FAILED, together


def test_a_paused_rank_and_then_its_successor_are_evicted(start):
    job = start(ranks=3, machines=2)
    *survivors, victim = job.first
    assert survivors[0].do("evict 3") == survivors[0].do("evict -7") == ERR_RANK
    victim.strike("pause")
    assert together(survivors, "evict 2") == 0
    assert together(survivors, "agree") == PROC_FAILED
    assert survivors[0].do("evict 2") == together(survivors, "respawn") == 0
    job.joined(1)[0].begin("evict 2")
    assert together(survivors, "respawn") == 0
    job.finish(survivors + job.joined(1))


def test_an_eviction_outlives_the_machine_of_its_caller(start):
    job = start(ranks=4, machines=4)
    job.first[2].begin("evict_and_crash 3")
    job.first[3].await_end()
    assert together(job.first[:2], "shrink") == 0
    job.finish(job.first[:2])


def test_a_silent_machine_s_rank_fails_at_its_expulsion_and_can_then_evict_nobody(start):
    job = start(ranks=3, machines=3, options=["--expel-after", 5])
    *survivors, victim = job.first
    victim.strike("freeze")
    victim.begin("evict 0")
    assert survivors[0].do("evict 2") == survivors[0].do("failed") == 0
    assert together(survivors, "shrink") == 0
    victim.wake()
    victim.begin("finalize")
    victim.await_end()
    assert together(survivors, "agree") == 0
    job.finish(survivors)
