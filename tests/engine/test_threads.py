"""The engine's threads."""

import os

import pytest

pytestmark = pytest.mark.whole_cores


@pytest.mark.parametrize("ranks", [4, 8])
def test_each_core_has_a_worker(mpi, ranks):
    cores = sorted(os.sched_getaffinity(0))[-4:]
    if len(cores) < 4:
        pytest.skip("needs four cores")
    confined = ["taskset", "-c", ",".join(map(str, cores))]
    mpi.run("engine/threads", "each_core_has_a_worker", ranks=ranks, machines=2, prefix=confined)


def test_long_work_is_no_fault(mpi):
    result = mpi.run("engine/threads", "long_work_is_no_fault", ranks=12, machines=12, timeout=240)
    assert "unreachable" not in result.output


def test_a_stuck_thread_is_found(mpi):
    if os.geteuid() != 0:
        pytest.skip("tracing the engine needs root")
    mpi.run("engine/threads", "a_stuck_thread_is_found", ranks=3, machines=3)
