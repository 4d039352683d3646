"""Spares."""

import pytest

from contract.matrix import each


@each("layout, fault", [("together", "kill"), ("apart", "kill"), ("apart", "crash")])
def test_spare_takes_the_number_of_the_dead(case, layout, fault):
    case("spare_takes_the_number_of_the_dead", layout, fault=fault)


@pytest.mark.cores(5)
def test_too_few_spares_uses_none_up(case):
    case("too_few_spares_uses_none_up", ranks=5, machines=5, working=3, group=3)


@each("fault", ["kill", "crash", "pause", "freeze"])
def test_absent_spare_is_passed_over(case, fault):
    case("absent_spare_is_passed_over", fault=fault)


def test_passing_cut_does_not_use_up_the_spares(case):
    case("passing_cut_does_not_use_up_the_spares", fault="isolate")


@pytest.mark.cores(32)
def test_each_spare_goes_to_one_group(case):
    case("each_spare_goes_to_one_group", ranks=32, machines=8, working=24, group=3)


def test_revoking_the_pool_ends_a_wait(case):
    case("revoking_the_pool_ends_a_wait")
