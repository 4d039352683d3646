"""Mirrored windows through faults."""

from contract.matrix import QUICK_EXPULSION, each


def machines(count):
    return {"ranks": count, "machines": count}


@each(
    "count, fault, place, lock",
    [
        (2, "crash", 0, "exclusive"),
        (3, "crash", 0, "all"),
        (5, "crash", 0, "exclusive"),
        (5, "crash", 2, "shared"),
        (3, "freeze", 0, "exclusive"),
        (5, "freeze", 0, "all"),
        (5, "freeze", 1, "exclusive"),
        (4, "isolate", 0, "shared"),
    ],
)
def test_draws_go_on(case, count, fault, place, lock):
    settings = {"fault": fault, "place": place, "lock": lock}
    case("draws_go_on_through_the_loss_of_a_holder", **machines(count), **settings)


def test_calls_do_not_wait_until_a_silence_is_noticed(case):
    case("calls_do_not_wait_until_a_silence_is_noticed", **machines(7))


@each("on_host", [0, 1])
@each("fault", ["kill", "crash", "pause", "freeze"])
def test_a_struck_holder_loses_its_lock(case, fault, on_host):
    case("a_holder_that_is_struck_loses_its_lock_with_a_report", fault=fault, on_host=on_host)


@each(
    "rule",
    [
        "a_lock_and_its_queue_outlive_every_first_copy",
        "the_largest_window_is_served_by_its_last_copy",
        "many_windows_outlive_two_machines",
        "a_window_without_copies_is_lost_and_never_zeroed",
    ],
)
def test_crashes(case, rule):
    case(rule, **machines(7))


def test_a_side_without_a_majority_saves_nothing(case):
    rule = "a_side_without_a_majority_saves_nothing"
    case(rule, **machines(2), options=QUICK_EXPULSION, cut_off=True)


def test_other_windows_still_wait_out_a_pause(case):
    case("other_windows_still_wait_out_a_pause", errors="comm")


def test_an_idle_holder_loses_its_lock_at_the_hold_limit(case):
    case("an_idle_holder_loses_its_lock_at_the_hold_limit", options=["--hold-limit", 5])


def test_a_silent_machine_holds_up_no_open_or_drop(case):
    case("a_silent_machine_holds_up_no_open_or_drop")
