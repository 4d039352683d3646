"""An engine that shares its cores with ranks."""

import os

import pytest


def test_the_engine_moves_to_the_core_of_a_rank_that_waits(mpi):
    cores = sorted(os.sched_getaffinity(0))[-4:]
    if len(cores) < 4:
        pytest.skip("needs four cores")
    confined = ["taskset", "-c", ",".join(map(str, cores))]
    mpi.run("engine/spare_core", ranks=4, machines=2, prefix=confined)
