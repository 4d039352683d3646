"""MPIX_Comm_rank_state, MPIX_Win_await and MPIX_Win_unlock_begin."""

from contract.matrix import SILENCES, each

NEAR_AND_FAR = each("layout", ["together", "apart"])


@NEAR_AND_FAR
@each("how", ["unlock", "accumulate", "flush"])
@each("window", ["allocate", "dynamic"])
def test_no_wake_up_is_lost(case, layout, how, window):
    case("writes_go_back_and_forth", layout, how=how, window=window)


@each("how", ["unlock", "flush", "store"])
def test_no_wake_up_is_lost_in_a_shared_window(case, how):
    case("writes_go_back_and_forth", "together", how=how, window="shared")


@NEAR_AND_FAR
def test_reads_and_other_windows_leave_a_sleeper_alone(case, layout):
    case("sleeper_is_left_alone", layout)


@each(
    "layout, fault",
    [("together", "pause"), *[("apart", f) for f in ("kill", "crash", "pause")], *SILENCES],
)
def test_every_rank_learns_of_a_fault(case, layout, fault):
    case("every_rank_learns_of_a_fault", layout, fault=fault)


def test_revocation_ends_a_wait(case):
    case("revocation_ends_a_wait", "apart")


@each("layout", ["together", "holder_with_target", "apart"])
def test_epochs_whose_unlock_has_begun_overlap(case, layout):
    case("epochs_whose_unlock_has_begun_overlap", layout)


@NEAR_AND_FAR
def test_unlock_gives_the_error_of_a_begun_one(case, layout):
    case("unlock_gives_the_error_of_a_begun_one", layout)
