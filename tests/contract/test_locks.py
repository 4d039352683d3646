"""Locks."""

import pytest

from contract.matrix import LAYOUTS, each


@each("layout", LAYOUTS)
@each(
    "rule",
    [
        "request_and_operations_leave_without_a_further_call",
        "other_calls_wait_for_the_grant",
        "a_failed_grant_also_ends_the_wait",
        "announced_lock_is_held",
        "shared_holders_hold_together",
        "lock_all_takes_each_target_at_first_use",
    ],
)
def test_rule(case, rule, layout):
    case(rule, layout)


@each("shared", [0, 1])
@each("machines", [1, 2])
@pytest.mark.cores(8)
def test_grants_are_first_come_first_served(case, machines, shared):
    case("grants_are_first_come_first_served", ranks=8, machines=machines, shared=shared)


@each("window", ["allocate", "malloc"])
@each("machines", [1, 2, 6])
@pytest.mark.cores(6)
def test_exclusive_epochs_exclude_all_others(case, machines, window):
    case("exclusive_epochs_exclude_all_others", ranks=6, machines=machines, window=window)
