"""Fortran programs in all three bindings."""

import pytest

LAYOUTS = pytest.mark.parametrize("machines", [1, 3])


@LAYOUTS
@pytest.mark.parametrize(
    "program",
    ["fixed_form", "conversions", "callbacks", "shrink", "old_sections", "attributes_in_c"],
)
def test_program_passes_its_checks(mpi, program, machines):
    mpi.run(f"fortran/{program}", ranks=3, machines=machines)


@LAYOUTS
def test_strided_sections_work_or_are_refused_by_name(mpi, machines):
    result = mpi.run("fortran/sections", ranks=3, machines=machines)
    assert "MPI_Win_create: base is a strided array section" in result.stderr


def test_one_rank_creates_and_frees_a_window(mpi):
    mpi.run("fortran/sections", ranks=1)


@pytest.mark.parametrize("ranks", [1, 2])
def test_window_of_8_gib(mpi, ranks):
    mpi.run("fortran/large_window", ranks=ranks, machines=ranks)


@LAYOUTS
def test_example_repairs_a_dead_holders_record(mpi, machines):
    result = mpi.run("fortran/dead_holder", ranks=3, machines=machines)
    assert result.stdout.splitlines() == [
        "rank 1 left 24 unsaved bytes at 0",
        "the record is 10.0 20.0 30.0 40.0 50.0 60.0",
    ]


@pytest.mark.parametrize("options, accepted", [([], True), (["-fdefault-integer-8"], False)])
def test_mpif_h_refuses_wide_default_integers(mpi, tmp_path, options, accepted):
    source = tmp_path / "wide.f90"
    source.write_text("include 'mpif.h'\nend\n")
    compiler = mpi.spawn(mpi.build / "bin/mpifort", "-fsyntax-only", *options, source)
    result = compiler.wait(check=False)
    assert (result.returncode == 0) == accepted
    header = (mpi.build / "include/mpif.h").read_text().splitlines()
    line = next(n for n, text in enumerate(header, 1) if "INTEGER_MUST_HAVE_4_BYTES" in text)
    assert (f"mpif.h:{line}:" in result.stderr) != accepted
