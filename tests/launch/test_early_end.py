"""A rank that ends before its engine has dealt with its first words."""

import os

import pytest


# On one core, the engine often hears of the start and the end in one turn.
@pytest.mark.parametrize("arguments", [[], ["abort"]])
def test_the_job_still_gets_its_status(mpi, arguments):
    one_core = ["taskset", "-c", min(os.sched_getaffinity(0))]
    for _ in range(20):
        job = mpi.run("launch/early_end", *arguments, ranks=1, prefix=one_core, check=False)
        assert job.returncode == 3, str(job)
