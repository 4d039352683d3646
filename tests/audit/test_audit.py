"""A short run of the audit, and proof that its checker can fail."""

import pytest

from audit import check, record
from audit.history import History
from audit.run import Trial, run

HUNG = 30  # seconds; a busy host must not fail the suite, so audit.run holds the real bound


def test_promises_hold_through_deaths_and_pauses(mpi, tmp_path):
    run(mpi, Trial(8, 2, 10, "kill pause kill", rest=100), seed=1, folder=tmp_path)
    passed, text = check.judge(tmp_path, longest=HUNG)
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
    words = [f"folder={tmp_path}", "seconds=0", "bursts=300", "rest=100"]
    mpi.run("audit/sabotaged", *words, ranks=3, env={"SABOTAGE": defect})
    history = History(record.read_folder(tmp_path))
    found = check.violations(history, longest=1.5 if defect == "long_wait" else HUNG)
    broken = {promise for promise, _, _ in found}
    expected = DEFECTS[defect]
    assert broken & set(expected.split("|")) if expected else not broken, found[:3]
