"""Splits, groups and all-to-alls above the sizes at which their methods change."""

import re

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.cores(8)

PROGRAM = "collectives/large_models"


@pytest.mark.unsanitized
def test_results_match_plain_lists(mpi):
    assert passed(mpi.run(PROGRAM, "all", ranks=290, machines=5)) == everyone(290)


def test_splits_end_alike_while_ranks_die_and_work_after_a_respawn(mpi):
    result = mpi.run(PROGRAM, "fault=rank", "rounds=4", ranks=136, machines=3)
    assert passed(result) == everyone(136)
    outcomes = re.findall(r"outcomes .*", result.stdout)
    assert outcomes == [outcomes[0]] * 132
