"""Short recorded runs pass, and their checkers fail once the records are forged."""

from types import SimpleNamespace

import pytest

from churn import ensemble, model, rules
from churn.job import read_all

pytestmark = pytest.mark.whole_cores


def check_forgeries(judge, records, forgeries):
    """Each forgery sets some fields in every successful record of one kind."""
    verdict = judge(records)
    assert not verdict.broken, verdict.problems()
    for promise, what, fields in forgeries:

        def forge(each):
            if each.what != what or getattr(each, "error", 0):
                return each
            return SimpleNamespace(**vars(each) | (fields(each) if callable(fields) else fields))

        broken = judge(list(map(forge, records))).broken
        assert promise in [key[1] for key in broken], promise


def test_groups_that_save_and_respawn(mpi, tmp_path):
    model.run(mpi, tmp_path, seed=1, plan=[*model.SINGLE_FAULTS, model.Model.broken_program])
    records = read_all(tmp_path)
    classes = next(each for each in records if each.what == "classes")
    gone = {"error": classes.NO_CHECKPOINT}
    forgeries = [
        ("a saved halo is there, and whole", "halo_read", lambda e: {"stamp": e.step - 1}),
        ("no ticket is drawn twice", "ticket", lambda e: {"ticket": e.ticket // 2}),
        ("tickets follow real time", "ticket", lambda e: {"ticket": 10**9 - e.ticket}),
        ("a holder reads what the last one left", "ticket", lambda e: {"stamp": e.writes}),
        ("a restore gives the bytes that were captured", "restore", {"digest": 0}),
        ("the last save outlives a job's finalize", "save", lambda e: {"step": e.step + 10**9}),
        ("a call gives only its own errors", "save", gone),
        ("all survivors get the same result", "respawn", lambda e: {"error": e.rank}),
        ("a survivor keeps its place, and misses no respawn", "member", lambda e: {"rank": e.end}),
        ("no two processes share a slot", "member", {"slot": 0}),
        ("only a machine that was struck is lost", "crash", {"host": "another"}),
        ("ranks see drains, and only those", "health", {"draining": 1}),
        ("deaths and evictions do not fail the job", "end", {"status": 1}),
    ]
    check_forgeries(rules.judge, records, forgeries)


def test_an_ensemble(mpi, tmp_path):
    ensemble.run(mpi, tmp_path, seed=1, plan=ensemble.QUICK_FAULTS)
    forgeries = [
        ("its answer is right", "done", {"output": "answer 0\n"}),
        ("each member is done, by one attempt", "done", lambda e: {"attempt": e.job}),
        ("a done member never runs again", "done", lambda e: {"attempt": e.attempt - 1}),
        ("all ranks of that attempt finished", "finalize", {"attempt": 0}),
        ("an attempt has its own world and folder", "start", {"folder": "/0/1"}),
        ("an attempt is told why the last one ended", "start", {"cause": ""}),
        ("it is given the last prepared attempt", "start", {"previous": ""}),
        (
            "an attempt is cut short only for a true cause",
            "reported",
            lambda e: {"attempts": [each | {"cause": "killed"} for each in e.attempts]},
        ),
        ("the report agrees with the folder", "reported", {"state": "waiting"}),
        ("a second command is refused", "second", {"status": 0}),
    ]
    check_forgeries(ensemble.judge, read_all(tmp_path), forgeries)
