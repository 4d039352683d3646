"""Jobs with no error handler on a window. Their communicators have one."""

from contract.matrix import SILENCES, each

ABSENCES = [("together", "pause"), ("apart", "pause"), *SILENCES]


@each("layout, fault", ABSENCES)
def test_absent_holder_keeps_its_lock(case, layout, fault):
    case("absent_holder_keeps_its_lock", layout, fault=fault, errors="comm")


@each("layout, fault", SILENCES)
def test_calls_wait_for_a_silent_target(case, layout, fault):
    case("calls_wait_for_a_silent_target", layout, fault=fault, errors="comm")


@each("fault", ["pause", "freeze"])
def test_another_ranks_handler_ends_the_wait(case, fault):
    case("patience_ends", fault=fault, errors="comm")


def test_another_ranks_mpix_call_ends_the_wait(case):
    case("patience_ends", fault="freeze", errors="comm", by="call")


@each("fault", ["pause", "freeze"])
def test_the_hold_limit_ends_the_wait(case, fault):
    case("patience_ends", fault=fault, errors="comm", by="limit", options=["--hold-limit", 6])
