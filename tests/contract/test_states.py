"""States of a rank."""

import pytest

from contract.matrix import ABSENCES, DEATHS, QUICK_EXPULSION, each

NEAR_AND_FAR = each("layout", ["together", "apart"])
SILENT = each("fault", ["freeze", "isolate"])


@each("victim", [0, 1, 2])
@each("layout, fault", [("together", "pause"), *ABSENCES[-3:]])
def test_two_second_absence_changes_nothing(case, layout, fault, victim):
    case("short_absence_changes_nothing", layout, fault=fault, victim=victim)


@NEAR_AND_FAR
def test_suspension_of_the_whole_job_changes_nothing(case, layout):
    case("short_absence_changes_nothing", layout, fault="suspend", options=QUICK_EXPULSION)


@NEAR_AND_FAR
def test_paused_holder_keeps_a_lock_that_nobody_wants(case, layout):
    case("paused_holder_keeps_a_lock_that_nobody_wants", layout, options=QUICK_EXPULSION)


@NEAR_AND_FAR
def test_paused_holder_loses_its_lock_when_someone_first_waits(case, layout):
    case("paused_holder_loses_its_lock_when_someone_first_waits", layout)


@NEAR_AND_FAR
@each("window", ["allocate", "malloc"])
def test_paused_targets_window_is_still_served(case, layout, window):
    case("paused_targets_window_is_still_served", layout, window=window, options=QUICK_EXPULSION)


# After 14 s of loss, TCP's own retransmission would take longer than the bound.
@each("fault, longer", [("freeze", 0), ("isolate", 0), ("isolate", 11)])
def test_unreachable_target_returns_intact(case, fault, longer):
    case("unreachable_target_returns_intact", fault=fault, longer=longer)


@each("layout, fault", DEATHS + ABSENCES)
def test_lost_waiter_loses_its_place(case, layout, fault):
    case("lost_waiter_loses_its_place", layout, fault=fault)


@pytest.mark.cores(15)
def test_faults_together_cost_one_bound(case):
    case("faults_together_cost_one_bound", ranks=15, machines=15)


@each("voter", ["live", "dead"])
def test_silent_machine_is_expelled(case, voter):
    case("silent_machine_is_expelled", ranks=3, machines=3, voter=voter, options=QUICK_EXPULSION)


def test_expel_after_is_at_least_five_seconds(mpi):
    result = mpi.run("/bin/true", options=["--expel-after", 4], check=False)
    assert result.returncode != 0 and "--expel-after" in result.stderr


def test_side_without_a_majority_expels_nobody(case):
    case("side_without_a_majority_expels_nobody", options=QUICK_EXPULSION, cut_off=True)


@SILENT
def test_expelled_machine_wakes_to_no_effect(case, fault):
    case("expelled_machine_wakes_to_no_effect", fault=fault, options=QUICK_EXPULSION)


def test_one_of_a_pair_that_cannot_talk_is_expelled(case):
    name = "one_of_a_pair_that_cannot_talk_is_expelled"
    case(name, fault="cut", expel_after=15, options=["--expel-after", 15])


@NEAR_AND_FAR
@each("limit, busy, lost", [(1, 0, 1), (1, 1, 0), (0, 0, 0)])
def test_idle_holder_and_the_hold_limit(case, layout, limit, busy, lost):
    name = "idle_holder_and_the_hold_limit"
    case(name, layout, busy=busy, lost=lost, options=["--hold-limit", limit])


@NEAR_AND_FAR
def test_deadlocked_program_gets_an_error(case, layout):
    case("deadlocked_program_gets_an_error", layout, options=["--hold-limit", 1])


@each("fault, limit", [("pause", 0), ("idle", 1)])
@each("layout, window", [("together", "shared"), ("together", "allocate"), ("apart", "malloc")])
def test_lock_with_direct_stores_is_never_reclaimed(case, layout, window, fault, limit):
    name = "lock_with_direct_stores_is_never_reclaimed"
    case(name, layout, window=window, fault=fault, options=["--hold-limit", limit])
