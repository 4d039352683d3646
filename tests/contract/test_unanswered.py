"""Unlocks whose answer is lost."""

from contract.matrix import QUICK_EXPULSION, each


@each("lock, whole", [("exclusive", 0), ("shared", 0), ("all", 0), ("exclusive", 1)])
def test_abandoned_unlock_is_reported_when_contact_returns(case, lock, whole):
    case("abandoned_unlock_is_reported_when_contact_returns", fault="cut", lock=lock, whole=whole)


@each("fault", ["crash", "freeze"])
def test_answered_unlock_is_never_reported(case, fault):
    case("answered_unlock_is_never_reported", fault=fault)


@each("asserts", [0, 1])
def test_expelled_rank_is_not_told_that_an_applied_epoch_lost_its_lock(case, asserts):
    name = "expelled_rank_is_not_told_that_an_applied_epoch_lost_its_lock"
    case(name, asserts=asserts, options=QUICK_EXPULSION)


def test_rank_expelled_after_its_epoch_was_applied_is_not_told_that_it_lost_its_lock(case):
    name = "rank_expelled_after_its_epoch_was_applied_is_not_told_that_it_lost_its_lock"
    case(name, fault="cut", options=QUICK_EXPULSION)


@each("lock", ["exclusive", "all"])
def test_expelled_holder_that_unlocks_on_waking_has_lost_its_lock(case, lock):
    name = "expelled_holder_that_unlocks_on_waking_has_lost_its_lock"
    case(name, lock=lock, options=QUICK_EXPULSION)


def test_expelled_holder_that_counts_reports_has_lost_its_lock(case):
    case("expelled_holder_that_counts_reports_has_lost_its_lock", options=QUICK_EXPULSION)
