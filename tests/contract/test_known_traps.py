"""Situations in which other MPI libraries have gone wrong."""

import os

import pytest

from contract.matrix import LAYOUTS, PRIVATE_WINDOWS, QUICK_EXPULSION, each


@each("layout", LAYOUTS)
@each(
    "trap",
    [
        "unlock_meets_lock_all",
        "locks_taken_in_order_never_deadlock",
        "survivors_close_free_shrink_and_start_again",
        "second_death_during_recovery",
    ],
)
def test_trap(case, trap, layout):
    case(trap, layout)


@each("window", PRIVATE_WINDOWS[:3])
def test_target_outside_mpi_is_served(case, window):
    case("target_outside_mpi_is_served", machines=2, window=window, options=QUICK_EXPULSION)


@each("count, size", [(17, 256 << 20), (1, 5 << 30)])
def test_large_windows_do_not_overlap(case, count, size):
    case("large_windows_do_not_overlap", ranks=2, machines=1, count=count, size=size)


@pytest.mark.skipif(os.geteuid() != 0, reason="a private /dev/shm needs root")
def test_large_window_with_a_small_dev_shm(case):
    script = 'mount -t tmpfs -o size=1M none /dev/shm && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    case("every_shape_to_every_shape", "together", window="shared", n=5000, prefix=prefix)


@pytest.mark.unsanitized
@each("machines", [1, 2])
@each("kind, steps", [("epochs", 50_000), ("one_epoch", 3_000_000)])
def test_memory_levels_off(case, machines, kind, steps):
    case("memory_levels_off", ranks=2, machines=machines, steps=steps, **{"in": kind})


@pytest.mark.cores(5)
def test_two_machines_lose_power_in_turn(case):
    case("two_machines_lose_power_in_turn", ranks=5, machines=5, options=QUICK_EXPULSION)
