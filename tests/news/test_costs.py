"""What news costs real ranks. unit/news_test.cpp counts the engines' bytes and memory."""

import re

import pytest

from harness.cases import everyone, passed


@pytest.mark.unsanitized
def test_recoveries_wake_others_only_for_deaths_and_memory_levels_off(mpi):
    deaths = 300
    case = "recoveries_wake_others_only_for_deaths_and_memory_levels_off"
    result = mpi.run("news/costs", case, f"rounds={deaths}", ranks=4, machines=2)
    found = re.findall(r"rank \d woke (\d+) times and grew by (-?\d+)", result.stdout)
    assert len(found) == 3
    for wake_ups, growth in found:
        assert int(wake_ups) <= deaths + 2  # and two writes
        assert int(growth) < 16 * deaths // 2


@pytest.mark.unsanitized
def test_a_pool_costs_each_rank_the_same_at_four_times_the_size(mpi):
    def kept(ranks):
        result = mpi.run("news/costs", "closing_a_pool", ranks=ranks, machines=4)
        return int(re.search(r"each rank kept (\d+)", result.stdout)[1])

    assert kept(256) <= 1.5 * kept(64)


def test_a_revocation_that_precedes_its_communicator_is_kept(mpi):
    case = "a_revocation_that_precedes_its_communicator_is_kept"
    assert passed(mpi.run("news/costs", case, ranks=12, machines=3)) == everyone(12)
