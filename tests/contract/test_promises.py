"""The five promises."""

from contract.matrix import ABSENCES, DEATHS, KILLS, LAYOUTS, LOCKS, PRIVATE_WINDOWS, SILENCES, each


@each("layout, fault", DEATHS + ABSENCES)
def test_lost_holders_lock_passes_on(case, layout, fault):
    case("lost_holders_lock_passes_on", layout, fault=fault)


@each("layout, fault", DEATHS + SILENCES)
def test_calls_blocked_on_a_lost_target_fail(case, layout, fault):
    case("calls_blocked_on_a_lost_target_fail", layout, fault=fault)


@each("released", [0, 1])
@each("layout, fault", ABSENCES)
def test_woken_holder_is_fenced(case, layout, fault, released):
    case("woken_holder_is_fenced", layout, fault=fault, released=released)


@each("lock", LOCKS[1:])
@each("layout", ["together", "apart"])
def test_every_kind_of_holder_is_fenced(case, layout, lock):
    case("woken_holder_is_fenced", layout, fault="pause", lock=lock)


@each("by", ["flush", "unlock", "flush_all", "unlock_all"])
@each("layout, fault", DEATHS)
def test_saved_write_outlives_its_origin(case, layout, fault, by):
    case("saved_write_outlives_its_origin", layout, fault=fault, by=by)


@each("layout, fault", DEATHS + ABSENCES)
def test_report_names_exactly_the_unacknowledged_bytes(case, layout, fault):
    case("report_names_exactly_the_unacknowledged_bytes", layout, fault=fault)


@each("lock, window", [*zip(LOCKS[1:], PRIVATE_WINDOWS), *zip(LOCKS, PRIVATE_WINDOWS)])
@each("layout", ["together", "apart"])
def test_report_is_exact_for_every_lock_and_window(case, layout, lock, window):
    case("report_names_exactly_the_unacknowledged_bytes", layout, lock=lock, window=window)


@each("window", ["allocate", "malloc"])
@each("layout", LAYOUTS[::3])
def test_interrupted_accumulate_leaves_whole_elements(case, layout, window):
    case("interrupted_accumulate_leaves_whole_elements", layout, window=window)


@each("window", ["allocate", "malloc"])
@each("layout, fault", [*KILLS[:2], *DEATHS[-2:]])
def test_dead_targets_window_is_reported_lost(case, layout, fault, window):
    case("dead_targets_window_is_reported_lost", layout, fault=fault, window=window)
