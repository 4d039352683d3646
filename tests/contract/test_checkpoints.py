"""Checkpoints in the memory of other machines."""

import pytest

from contract.matrix import QUICK_EXPULSION, each

SIX = {"ranks": 6, "machines": 6}


@each(
    "layout, window",
    [("together", "allocate"), ("holder_with_target", "malloc"), ("apart", "alloc_mem")],
)
@each("size", [24, 5_000_000])
def test_checkpoint_outlives_its_window_until_it_is_dropped(case, layout, window, size):
    case("checkpoint_outlives_its_window_until_it_is_dropped", layout, window=window, bytes=size)


@each("layout", ["together", "apart"])
@each(
    "name",
    [
        "checkpoint_has_the_puts_of_a_closed_fence",
        "misuse_of_a_checkpoint_fails_everywhere_and_changes_nothing",
        "open_report_stops_a_checkpoint_and_a_restore_retires_it",
        "later_calls_wait_for_a_checkpoint_in_the_background",
        "revoking_the_window_ends_a_checkpoint",
    ],
)
def test_rules_of_the_calls(case, layout, name):
    case(name, layout)


@each(
    "fault, victim",
    [
        *(("crash", victim) for victim in range(5)),
        ("kill", 2),
        ("pause", 0),
        ("freeze", 0),
        ("freeze", 3),
    ],
)
@pytest.mark.cores(6)
def test_fault_during_saves_leaves_one_whole_checkpoint(case, fault, victim):
    settings = {"fault": fault, "victim": victim, "delay": 0.013 * victim, "bytes": 4_000_000}
    name = "fault_during_saves_leaves_one_whole_checkpoint"
    case(name, **SIX, **settings, options=QUICK_EXPULSION)


@each("fault, victim", [("crash", 0), ("crash", 3), ("crash", 4), ("kill", 2)])
@pytest.mark.cores(6)
def test_fault_during_saves_in_the_background(case, fault, victim):
    settings = {"fault": fault, "victim": victim, "delay": 0.013 * victim, "bytes": 4_000_000}
    case("fault_during_saves_leaves_one_whole_checkpoint", **SIX, **settings, background=1)


@each("window", ["allocate", "malloc"])
@each(
    "name",
    [
        "checkpoint_in_the_background_needs_no_further_call",
        "checkpoint_outlives_its_window_until_it_is_dropped",
        "groups_that_share_a_name_are_served_in_turn",
    ],
)
def test_saves_in_the_background(case, name, window):
    case(name, ranks=6, machines=3, window=window, bytes=3_000_000, background=1)


def test_capture_waits_for_no_other_machine(case):
    case("capture_waits_for_no_other_machine", ranks=3, machines=3)


@each("fault", ["kill", "revoke"])
def test_captured_save_never_lands_after_the_calls_that_follow_its_end(case, fault):
    name = "captured_save_never_lands_after_the_calls_that_follow_its_end"
    case(name, ranks=6, machines=3, fault=fault)


def test_drop_follows_a_save_that_another_thread_awaits(case):
    case("drop_follows_a_save_that_another_thread_awaits", ranks=4, machines=4, threads=1)


def test_reused_blocks_leave_nothing_in_holes_or_tails(case):
    case("reused_blocks_leave_nothing_in_holes_or_tails", ranks=4, machines=2)


@pytest.mark.cores(8)
def test_checkpoint_survives_one_machine_after_another(case):
    case("checkpoint_survives_one_machine_after_another", ranks=8, machines=8)


@pytest.mark.cores(8)
def test_every_kind_of_data_survives_one_machine_after_another(case):
    case("every_kind_of_data_survives_one_machine_after_another", ranks=8, machines=8)


@pytest.mark.cores(6)
def test_checkpoint_that_loses_both_copies_is_missing(case):
    case("checkpoint_that_loses_both_copies_is_missing", **SIX, options=QUICK_EXPULSION)


def test_checkpoint_calls_fail_without_a_majority(case):
    case(
        "checkpoint_calls_fail_without_a_majority",
        ranks=2,
        machines=2,
        options=QUICK_EXPULSION,
        cut_off=True,
    )


@pytest.mark.cores(6)
def test_groups_that_share_a_name_are_served_in_turn(case):
    case("groups_that_share_a_name_are_served_in_turn", ranks=6, machines=3)


@pytest.mark.unsanitized
@each(
    "name",
    ["engines_hold_two_copies_and_free_them", "checkpoint_that_finds_no_memory_keeps_the_old_one"],
)
def test_memory_of_the_copies(case, name):
    case(name, bytes=64_000_000)


@pytest.mark.unsanitized
def test_restore_from_disk_has_the_memory_of_spare_blocks(case, tmp_path):
    job = {"ranks": 1, "machines": 1, "options": ["--checkpoint-dir", tmp_path / "saves"]}
    for earlier in (1, 0):
        name = "restore_from_disk_has_the_memory_of_spare_blocks"
        case(name, **job, bytes=64_000_000, background=1, earlier=earlier)
