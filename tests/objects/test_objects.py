"""The library's local objects: datatypes, operators, groups, info, attributes and errors."""

import re

import pytest


@pytest.mark.parametrize("program", ["datatypes", "environment"])
def test_one_rank(mpi, program):
    assert mpi.run(f"objects/{program}", ranks=1).returncode == 0


@pytest.mark.parametrize("memory, machines", [("allocate", 1), ("create", 2)])
def test_random_types(mpi, memory, machines):
    result = mpi.run("objects/random_types", "2000", memory, ranks=2, machines=machines)
    assert result.returncode == 0


@pytest.mark.parametrize("machines", [1, 2])
def test_operators(mpi, machines):
    assert mpi.run("objects/operators", ranks=2, machines=machines).returncode == 0


def test_window_queries(mpi):
    assert mpi.run("objects/window_queries", ranks=2).returncode == 0


def test_each_program_of_a_job_knows_its_number(mpi):
    program = mpi.program("objects/appnum")
    others = [":", "-n", 1, program, ":", "-n", 2, program]
    result = mpi.run("objects/appnum", *others, ranks=2, machines=2)
    assert sorted(result.stdout.split()) == ["0:0", "1:0", "2:1", "3:2", "4:2"]


def test_groups(mpi):
    assert mpi.run("objects/groups", ranks=7, machines=2).returncode == 0


@pytest.mark.parametrize(
    "way, message",
    [
        ("misuse", r"rank 1 on \S+: MPI_Type_contiguous: count -3 is negative \(MPI_ERR_COUNT\)"),
        ("twice", r"rank 1 on \S+: MPI_Init: MPI can be initialized only once"),
        ("abort-zero", r"rank 1 on \S+: MPI_Abort with code 256"),
        ("early", "MPI_Comm_rank: called before MPI_Init"),
        ("late", "MPI_Barrier: called after MPI_Finalize"),
    ],
)
def test_a_fatal_error_ends_the_job_and_says_why(mpi, way, message):
    result = mpi.run("objects/fatal", way, ranks=3, machines=3, check=False)
    assert result.returncode != 0
    assert re.search(message, result.stderr)


@pytest.mark.parametrize("way", ["abort", "abort-locked"])
def test_abort_sets_the_exit_status(mpi, way):
    assert mpi.run("objects/fatal", way, ranks=3, machines=3, check=False).returncode == 42


def test_a_killed_rank_loses_no_finished_line(mpi):
    result = mpi.run("objects/fatal", "killed", ranks=2, check=False)
    assert result.returncode != 0
    assert "last words\n" in result.stdout
