"""The rules for checkpoints on disk, on made-up records of calls while a job ends."""

from types import SimpleNamespace

import pytest

from churn.rules import Rules

NO_CHECKPOINT = 107
NOTHING = -1
PAST_SYNC = "no restore goes back past a sync"
RETURNED = "a dropped save never returns"


def record(what, time, **fields):
    usual = dict(job=0, group=0, rank=0, host="a", error=0, digest=0, step=time, end=time + 0.5)
    return SimpleNamespace(what=what, start=time, **usual | fields)


def call(what, time, **fields):
    return [record(f"begin_{what}", time, end=time, **fields), record(what, time, **fields)]


def broken(how, late, restored):
    """Saves steps 1 and 2, syncs, and ends from time 10 to 20. The next job restores."""
    error = NO_CHECKPOINT if restored == NOTHING else 0
    rules = Rules(
        [
            SimpleNamespace(what="classes", NO_CHECKPOINT=NO_CHECKPOINT),
            *call("save", 1),
            *call("save", 2),
            *call("sync", 3),
            *late,
            record("end", 10, end=20, how=how),
            record("restore", 21, job=1, saved=restored, error=error),
            record("end", 30, job=1, how="finalize"),
        ]
    )
    rules.checkpoints()
    return {promise for _, promise in rules.verdict.broken}


@pytest.mark.parametrize("how", ["sigterm", "finalize", "kill"])
def test_calls_count_while_a_job_ends(how):
    drop = call("drop", 11)
    synced = call("save", 12) + call("sync", 13)
    assert not broken(how, drop, NOTHING)
    assert not broken(how, drop[:1], NOTHING)
    assert not broken(how, drop[:1], 2)
    assert not broken(how, drop + synced, 12)
    assert broken(how, drop, 2) == {RETURNED}
    assert PAST_SYNC in broken(how, synced, 2)
    assert PAST_SYNC in broken(how, drop + synced, NOTHING)


@pytest.mark.parametrize("how", ["sigterm", "finalize", "kill"])
def test_only_a_drop_of_its_name_excuses_the_loss_of_a_synced_save(how):
    lost = {PAST_SYNC} if how == "kill" else {PAST_SYNC, f"the last save outlives a job's {how}"}
    assert not broken(how, [], 2)
    assert broken(how, [], NOTHING) == lost
    assert broken(how, [], 1) == lost
    assert broken(how, call("drop", 11)[:1], 1) == lost
    assert broken(how, call("drop", 11, group=1), NOTHING) == lost
    assert broken(how, call("drop", 22, job=1), NOTHING) == lost
    assert broken(how, [record("silence", 4), *call("drop", 11)], NOTHING) == lost
