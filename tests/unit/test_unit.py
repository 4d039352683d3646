"""Runs the GoogleTest binary as part of the suite, in shards that can run side by side."""

import pytest

from harness.known_issues import KNOWN_ISSUE, require

SHARDS = 8
# The longest suites. They have one thread and a simulated clock, so load cannot upset them.
STORIES = "Checkpoint*:Consensus.*:DiskFormat.*:Spares.*:TaskQueue.*:Views.*:WorldsTest.*"


def run_shard(mpi, choice, shard):
    """Each test has a process and a limit of its own, so it does not matter which share a shard."""
    command = mpi.program("unit/unit_tests"), f"--gtest_filter={choice}"
    count = mpi.spawn(*command, "--gtest_list_tests").wait().stdout.count("\n  ")
    assert count > shard
    for index in range(shard, count, SHARDS):
        env = {"GTEST_TOTAL_SHARDS": str(count), "GTEST_SHARD_INDEX": str(index)}
        mpi.spawn(*command, "--gtest_brief=1", env=env).wait(timeout=300)


@pytest.mark.whole_cores
@pytest.mark.parametrize("shard", range(SHARDS))
def test_unit_tests(mpi, shard):
    run_shard(mpi, f"-{STORIES}", shard)


@pytest.mark.computing
@pytest.mark.cores(1)
@pytest.mark.parametrize("shard", range(SHARDS))
def test_stories(mpi, monkeypatch, shard):
    # Recording each allocation's whole stack doubles a sanitized run.
    monkeypatch.setenv("ASAN_OPTIONS", "malloc_context_size=2", prepend=":")
    run_shard(mpi, STORIES, shard)


@pytest.mark.computing
@pytest.mark.cores(1)
@pytest.mark.unsanitized
@pytest.mark.parametrize("shard", range(SHARDS))
def test_checkpoint_stories_with_compressed_copies(mpi, shard):
    env = {"GTEST_TOTAL_SHARDS": str(SHARDS), "GTEST_SHARD_INDEX": str(shard)}
    command = mpi.program("unit/unit_tests"), "--gtest_brief=1", "--gtest_filter=Checkpoint*"
    result = mpi.spawn(*command, env=env | {"TEST_COMPRESSIBLE": "1"}).wait(timeout=300)
    assert "] 0 tests from" not in result.stdout


def require_disabled_test(mpi, suite):
    choice = ["--gtest_also_run_disabled_tests", f"--gtest_filter={suite}.DISABLED_*"]
    result = mpi.spawn(mpi.program("unit/unit_tests"), *choice).wait(check=False)
    assert "1 test from 1 test suite ran" in result.stdout
    require(result.returncode == 0, result.stdout)


@KNOWN_ISSUE
def test_megabytes_that_are_carried_again_and_again_fill_no_path(mpi):
    require_disabled_test(mpi, "FullPath")


@KNOWN_ISSUE
def test_a_silent_machines_only_copy_outlives_its_list(mpi):
    require_disabled_test(mpi, "CheckpointAbsences")
