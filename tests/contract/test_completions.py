"""What the calls that complete operations may return."""

from contract.matrix import each

BOTH = each("layout", ["together", "apart"])


@BOTH
@each("by", ["flush", "flush_local", "flush_all", "flush_local_all"])
def test_flush_covers_what_another_thread_is_flushing(case, layout, by):
    case("flush_covers_what_another_thread_is_flushing", layout, by=by, threads=1)


@BOTH
@each(
    "name",
    [
        "flush_all_outlasts_another_threads_unlock",
        "refused_write_fails_flush_all_until_each_thread_asks",
        "saved_write_does_not_fail_unlock_all",
    ],
)
def test_calls_on_all_targets(case, layout, name):
    case(name, layout, threads=1)


@BOTH
@each("by", ["flush", "flush_all"])
def test_flush_gets_its_turn_among_long_puts(case, layout, by):
    case("flush_gets_its_turn_among_long_puts", layout, by=by, threads=1)


def test_spinning_on_win_sync_ends_at_a_revocation(case):
    case("spinning_on_win_sync_ends_at_a_revocation")


@each("by", ["flush", "flush_all"])
def test_a_threads_store_wakes_its_own_rank(case, by):
    case("a_threads_store_wakes_its_own_rank", "together", window="shared", by=by, threads=1)


@each("lock", ["exclusive", "all"])
def test_rejected_write_fails_every_threads_flush_and_the_unlock(case, lock):
    name = "rejected_write_fails_every_threads_flush_and_the_unlock"
    case(name, window="dynamic", lock=lock, threads=1)


@each("layout, window", [("together", "allocate"), ("together", "shared"), ("apart", "allocate")])
def test_lock_all_tells_of_every_segment_that_it_opens_to_loads(case, layout, window):
    case("lock_all_tells_of_every_segment_that_it_opens_to_loads", layout, window=window)
