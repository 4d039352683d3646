"""The mpix_assert_ keys of a window."""

from contract.matrix import each


def test_a_window_shows_its_assertions(case):
    case("a_window_shows_its_assertions")


@each("layout", ["together", "apart"])
@each("asserts, threads", [(0, 0), (1, 0), (1, 1)])
def test_independent_epochs_pass_a_queued_one(case, layout, asserts, threads):
    case("independent_epochs_pass_a_queued_one", layout, asserts=asserts, threads=threads)


@each("layout", ["together", "holder_with_target", "apart"])
def test_independent_epochs_in_any_order_never_deadlock(case, layout):
    case("independent_epochs_in_any_order_never_deadlock", layout, asserts=1)


@each("layout", ["together", "apart"])
def test_a_wait_that_could_deadlock_is_refused(case, layout):
    case("a_wait_that_could_deadlock_is_refused", layout, asserts=1, threads=1)


@each("fault", ["kill", "pause"])
def test_independent_epochs_fail_one_by_one(case, fault):
    case("independent_epochs_fail_one_by_one", asserts=1, fault=fault)
