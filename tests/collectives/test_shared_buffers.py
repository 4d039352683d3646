"""Collectives through shared memory."""

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.cores(8)


def finished(mpi, case, ranks, machines=1):
    return passed(mpi.run("collectives/shared_buffers", case, ranks=ranks, machines=machines))


# Machine groups that are many, few, uneven, and single ranks among larger ones.
@pytest.mark.parametrize("ranks, machines", [(3, 1), (19, 1), (7, 2), (5, 3), (15, 5), (20, 10)])
def test_a_sum_has_the_same_bits_in_every_form(mpi, ranks, machines):
    assert finished(mpi, "same_bits", ranks, machines) == everyone(ranks)


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("case", ["long_stream", "sleepers", "stopped_member", "revoked"])
def test_slow_and_absent_members(mpi, case, machines):
    assert finished(mpi, case, 6, machines) == everyone(6)


def test_a_dead_member_fails_only_what_needs_it(mpi):
    assert finished(mpi, "dead_member", 5) == everyone(5, but=[4])


def test_sizes_that_disagree_spoil_nothing_later(mpi):
    assert finished(mpi, "disagreement", 5) == everyone(5)


@pytest.mark.parametrize("machines", [1, 2])
def test_steps_that_slip_fail_everywhere(mpi, machines):
    assert finished(mpi, "steps_that_slip", 6, machines) == everyone(6)


def test_shared_buffers_are_limited_and_given_back(mpi):
    assert finished(mpi, "many_communicators", 4) == everyone(4)


def test_shared_buffers_that_only_a_dead_rank_holds_are_given_back(mpi):
    assert finished(mpi, "dead_last_member", 4) == everyone(4, but=[3])


@pytest.mark.unsanitized
def test_a_rank_that_can_map_nothing_more_still_takes_part(mpi):
    assert finished(mpi, "no_addresses", 4) == everyone(4)


@pytest.mark.unsanitized
def test_128_ranks_on_a_machine(mpi):
    assert finished(mpi, "every_pair", 128) == everyone(128)
