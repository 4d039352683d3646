"""MPIX_Win_await_origins."""

from contract.matrix import DEATHS, LAYOUTS, each

NEAR_AND_FAR = each("layout", ["together", "apart"])


@each("layout", LAYOUTS)
@each("window", ["allocate", "dynamic"])
def test_the_last_origin_wakes_the_sleeper(case, layout, window):
    case("last_origin_wakes_the_sleeper", layout, window=window)


@each("layout, fault", DEATHS)
def test_a_wait_for_a_dead_origin_fails(case, layout, fault):
    case("wait_for_a_dead_origin_fails", layout, fault=fault)


@NEAR_AND_FAR
def test_a_write_of_an_origin_that_then_died_is_no_failure(case, layout):
    case("write_of_an_origin_that_then_died_is_no_failure", layout, fault="kill")


@NEAR_AND_FAR
def test_other_writes_end_the_wait(case, layout):
    case("other_writes_end_a_wait_for_origins", layout)


@NEAR_AND_FAR
def test_the_wait_lasts_until_unlocks_are_answered(case, layout):
    case("wait_for_origins_lasts_until_unlocks_are_answered", layout)


@NEAR_AND_FAR
def test_a_failed_unlock_ends_the_wait(case, layout):
    case("failed_unlock_ends_a_wait_for_origins", layout)


def test_arguments_and_revocation(case):
    case("wait_for_origins_checks_its_arguments_and_hears_of_revocation", "apart")
