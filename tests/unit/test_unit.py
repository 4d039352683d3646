"""Runs the GoogleTest binary as part of the suite, in shards that can run side by side."""

import pytest

SHARDS = 8


@pytest.mark.parametrize("shard", range(SHARDS))
def test_unit_tests(mpi, shard):
    env = {"GTEST_TOTAL_SHARDS": str(SHARDS), "GTEST_SHARD_INDEX": str(shard)}
    mpi.spawn(mpi.program("unit/unit_tests"), "--gtest_brief=1", env=env).wait(timeout=300)
