"""A short run of the audit, and proof that its checker can fail."""

from types import SimpleNamespace

import pytest

from audit import check, data_rules, faults, record
from audit.cargo import check as cargo_check
from audit.judge import judge
from audit.limits import Limits
from audit.run import run
from audit.sabotage import run_sabotaged
from audit.trials import Trial

HUNG = 30  # seconds; a busy host must not fail the suite, so audit.run holds the real bound


def assert_breaks(found, expected):
    """`expected` names the promises of which one must be broken, or is None if none may be."""
    broken = {promise for promise, _, _ in found}
    assert broken & set(expected.split("|")) if expected else not broken, found[:3]


@pytest.mark.cores(8)
def test_promises_hold_through_deaths_and_pauses(mpi, tmp_path):
    job = run(mpi, Trial(8, 2, 10, "kill pause kill", rest=100), seed=1, folder=tmp_path)
    assert not job.missed
    passed, text = judge("workload", tmp_path, Limits(HUNG))
    assert passed and ", 6 survivors" in text, text


DEFECTS = {
    "report_as_it_is": None,
    "report_too_short": "exact reports",
    "report_too_long": "exact reports|whole elements",
    "report_hidden": "whole elements",
    "lock_let_go": "exclusion",
    "lost_put": "saved writes",
    "applied_twice": "whole elements",
    "torn_element": "whole elements",
    "filled_gaps": "untouched bytes",
    "refused_but_applied": "refused epochs",
    "false_death": "true causes",
    "long_wait": "bounded waits",
}


@pytest.mark.parametrize("defect", DEFECTS)
def test_the_checker_finds_a_planted_defect(mpi, tmp_path, defect):
    run_sabotaged(mpi, "sabotaged", defect, tmp_path, "bursts=300", "rest=100")
    found = check.examine(tmp_path, Limits(1.5 if defect == "long_wait" else HUNG)).broken
    assert_breaks(found, DEFECTS[defect])


@pytest.mark.parametrize("told_at, later, broken", [(1, 5, 0), (1, 6, 1), (3, 6, 0)])
def test_the_checker_finds_a_write_that_the_news_overtook(told_at, later, broken):
    def census(began, count):
        at = record.lane_of(1) + record.COUNT
        snapshot = record.Snapshot(0, [], [(at, at + 1, count * record.UNIT)])
        return SimpleNamespace(
            origin=2, place=(0, 0), began=began, result=record.SUCCESS, snapshot=snapshot
        )

    told = SimpleNamespace(origin=2, target=1, ended=told_at, result=record.PROC_FAILED)
    history = SimpleNamespace(bursts=[told], censuses=[census(2, 5), census(4, later)])
    assert len(list(data_rules.failed_lanes(history))) == broken


@pytest.mark.cores(8)
def test_large_transfers_stay_exact_through_deaths(mpi, tmp_path):
    job = run(mpi, Trial(8, 2, 3, "kill kill", rest=200, slot=320), seed=1, folder=tmp_path)
    assert not job.missed
    passed, text = judge("cargo_workload", tmp_path, Limits(HUNG))
    assert passed and ", 6 survivors" in text, text


CARGO_DEFECTS = {
    "report_as_it_is": None,
    "report_a_word_short": "exact reports",
    "report_a_byte_long": "exact reports",
    "report_says_rewritten": "exact reports",
    "lost_but_unreported": "exact reports",
    "lost_after_a_flush": "exact reports",
    "tail_lost": "saved writes",
    "frame_repeated": "saved writes",
    "one_bit_read": "saved writes",
    "shared_with_child": "saved writes",
    "saved_read_zeroed": "saved writes",
    "failed_read_zeroed": "no made-up bytes",
    "told_of_nothing": "told once",
    "message_repeated": "messages",
    "message_cut": "messages",
    "wrong_sum": "sums",
    "outcast_overwritten": "outcasts' memory",
    "served_when_expelled": "expulsion",
    "long_wait": "bounded waits",
}


@pytest.mark.parametrize("defect", CARGO_DEFECTS)
def test_the_cargo_checker_finds_a_planted_defect(mpi, tmp_path, defect):
    run_sabotaged(mpi, "cargo_sabotaged", defect, tmp_path, "bursts=1500", "slot=32")
    found = cargo_check.examine(tmp_path, Limits(1.5 if defect == "long_wait" else HUNG)).broken
    assert_breaks(found, CARGO_DEFECTS[defect])


@pytest.mark.parametrize(
    "rank, peer, second, allowed",
    [
        pytest.param(0, 1, 19, True, id="cut off"),
        pytest.param(2, 1, 19, False, id="with a majority"),
        pytest.param(3, 1, 19, False, id="only frozen"),
        pytest.param(4, 1, 19, False, id="one of a pair"),
        pytest.param(0, 2, 19, False, id="live peer"),
        pytest.param(0, 3, 24, False, id="peer that returned"),
        pytest.param(0, 1, 17, False, id="before expulsion"),
        pytest.param(0, 1, 26, False, id="long after healing"),
    ],
)
def test_a_message_may_be_given_up_only_as_the_contract_says(tmp_path, rank, peer, second, allowed):
    lines = "10 silent machine 1", "15 5 machine 0 cut", "15 5 machine 3", "15 5 machine 4 pair"
    (tmp_path / faults.FILE).write_text("\n".join(lines))
    struck = faults.read(tmp_path, SimpleNamespace(diaries={0: SimpleNamespace(machine=0)}))
    assert faults.may_give_up(struck, Limits(expel_after=8), rank, peer, second * 1e6) == allowed


MANNERS_DEFECTS = {
    "lock_unannounced": "an announced lock was overtaken",
    "request_withheld": "a waiter was overtaken",
    "fence_succeeds": "a fence missed a death",
    "direct_store_unflagged": "not the whole segment",
}


@pytest.mark.parametrize("defect", MANNERS_DEFECTS)
@pytest.mark.cores(6)
def test_the_staged_meetings_find_a_planted_defect(mpi, defect):
    # A queue is judged only by requests that were a gap apart, so a busy host can waste a meeting.
    meetings = {"lock_unannounced": 1, "request_withheld": 20}.get(defect, 0)
    words = [f"bursts={meetings}", "gap=200000"]
    job = mpi.start(
        "audit/manners_sabotaged", *words, ranks=6, machines=2, env={"SABOTAGE": defect}
    )
    job.wait_for(MANNERS_DEFECTS[defect])
    with pytest.raises(AssertionError, match="CHECK failed"):
        job.check_for_defects()


@pytest.mark.parametrize("machines", [1, 2])
def test_no_accumulate_is_lost_behind_a_rank_that_stops_in_a_gate(mpi, machines):
    mpi.run("audit/tally", "bursts=40", ranks=4, machines=machines)
