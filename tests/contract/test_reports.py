"""Reports."""

from contract.matrix import LAYOUTS, each

NEAR_AND_FAR = each("layout", ["together", "apart"])
FAULTS = [
    *(("together", fault) for fault in ("kill", "pause")),
    *(("apart", fault) for fault in ("kill", "pause", "crash", "freeze")),
]


@each("layout", LAYOUTS)
@each(
    "rule",
    [
        "counting_outside_an_epoch_is_being_told",
        "counting_works_in_an_epoch_that_is_over",
        "report_outlives_a_next_holder_that_dies",
        "rank_that_was_told_is_told_of_a_newer_report",
        "repair_flushes_and_retires_what_this_epoch_counted",
        "origin_is_a_rank_of_the_windows_group",
        "offsets_are_bytes_whatever_the_displacement_unit",
        "large_report_is_exact",
        "huge_report_delays_no_grant",
        "rewritten_bytes_are_flagged",
    ],
)
def test_rule(case, rule, layout):
    case(rule, layout)


@NEAR_AND_FAR
@each("lock", ["exclusive", "shared", "all"])
def test_each_rank_is_told_once_before_any_operation(case, layout, lock):
    case("each_rank_is_told_once_before_any_operation", layout, lock=lock)


@NEAR_AND_FAR
def test_repair_is_fenced(case, layout):
    case("repair_is_fenced", layout)


@NEAR_AND_FAR
@each("lock", ["shared", "all"])
def test_shared_holder_is_not_interrupted_and_can_ask(case, layout, lock):
    case("shared_holder_is_not_interrupted_and_can_ask", layout, lock=lock)


@each("delay", [0, 0.5])
@each("layout, fault", FAULTS)
def test_flushed_bytes_are_at_most_in_doubt(case, layout, fault, delay):
    case("flushed_bytes_are_at_most_in_doubt", layout, fault=fault, delay=delay)


@each("layout, fault", FAULTS[2:])
def test_acknowledgment_and_report_agree(case, layout, fault):
    case("acknowledgment_and_report_agree", layout, fault=fault)


def test_dead_holder_of_a_shared_window_leaves_the_whole_segment(case):
    case("dead_holder_of_a_shared_window_leaves_the_whole_segment", "together", window="shared")


def test_lock_of_a_mates_segment_tells_of_its_report(case):
    case("lock_of_a_mates_segment_tells_of_its_report", "together", window="shared")


@each("layout", ["together", "apart"])
def test_target_saved_by_flush_all_is_not_failed_by_a_later_reclaim(case, layout):
    case("target_saved_by_flush_all_is_not_failed_by_a_later_reclaim", layout)
