"""What a PMPI profiler sees."""

import subprocess

import pytest

PROFILED = "accounts/profiled"


def test_every_extension_can_be_wrapped(mpi):
    listing = subprocess.check_output(["nm", "-D", mpi.build / "lib/libmpi_abi.so"], text=True)
    names = {line.split()[-1].partition("@")[0] for line in listing.splitlines()}
    extensions = {name for name in names if name.startswith("MPIX_")}
    assert {"MPIX_Win_checkpoint", "MPIX_State_offer"} <= extensions
    assert {"P" + name for name in extensions} <= names


def test_a_profiler_sees_saves_and_a_calm_job_gets_no_warning(mpi):
    result = mpi.run(PROFILED, ranks=2, options=["--team-size", 2])
    assert result.stdout == "the profiler saw 2 calls\n" * 2 and result.stderr == ""


@pytest.mark.parametrize(
    "mode, options, part",
    [
        ("team", ["--team-size", 2], "attempt 2 of team 0"),
        ("respawn", [], "the new world of rank 2"),
    ],
)
def test_a_profile_of_a_part_is_said_to_be_one(mpi, mode, options, part):
    result = mpi.run(PROFILED, mode, ranks=2, options=options)
    assert result.stdout.count("the profiler saw 2 calls") == 2
    assert result.stderr.count(f"a profile from {part} covers only that") == 1
