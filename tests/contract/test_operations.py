"""Operations without faults, and misuse."""

from contract.matrix import PRIVATE_WINDOWS, each

# With two machines, half the ranks of a ring reach their own machine and half the other.
PLACES = each("machines, window", [*((2, window) for window in PRIVATE_WINDOWS), (1, "shared")])


@PLACES
@each(
    "rule",
    [
        "every_operator_on_every_type",
        "every_size_at_odd_offsets",
        "local_flush_frees_the_origin_buffer",
        "accumulates_keep_their_order",
        "access_outside_the_window",
    ],
)
def test_on_every_window(case, rule, machines, window):
    case(rule, machines=machines, window=window)


@PLACES
@each("sync", ["lock", "lock_all", "requests", "fence", "pscw"])
def test_every_shape_in_every_epoch(case, machines, window, sync):
    case("every_shape_to_every_shape", machines=machines, window=window, sync=sync)


@each("window", ["allocate", "malloc"])
@each("n, step", [(1, 0), (5000, 0), (5000, 1)])
def test_large_shapes_and_own_window(case, window, n, step):
    case("every_shape_to_every_shape", machines=2, window=window, n=n, step=step)


@PLACES
@each("lock", ["shared", "all_nocheck"])
def test_each_ticket_is_drawn_once(case, machines, window, lock):
    case("each_ticket_is_drawn_once", machines=machines, window=window, lock=lock)


@each("machines", [1, 2])
def test_threads_run_epochs_on_different_targets(case, machines):
    case("threads_run_epochs_on_different_targets", machines=machines, threads=1)


@each("window", ["allocate", "stack"])
def test_sizes_and_units_differ_between_ranks(case, window):
    case("sizes_and_units_differ_between_ranks", machines=2, window=window)


def test_access_to_detached_memory(case):
    case("access_to_detached_memory", machines=2, window="dynamic")


@each(
    "rule",
    [
        "shared_window_is_one_contiguous_memory",
        "calls_outside_their_epoch",
        "bad_arguments",
        "window_that_one_rank_cannot_have",
        "shared_window_across_machines",
        "window_memory_that_is_gone",
    ],
)
def test_rule(case, rule):
    case(rule, machines=2)
