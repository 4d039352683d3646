"""Fortran programs in all three bindings."""

import shutil

import pytest

from launch.support import Tool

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


@pytest.mark.parametrize("program", ["components", "buffer_forms", "old_modules"])
def test_every_form_of_buffer_gives_the_right_cells_or_none(mpi, program):
    mpi.run(f"fortran/{program}", ranks=1)


@pytest.mark.unsanitized  # which objects to the call itself
def test_a_buffer_that_is_not_used_may_be_unallocated(mpi):
    mpi.run("fortran/components", "unallocated", ranks=1)


def test_selected_kinds_have_the_compilers_sizes(mpi):
    mpi.run("fortran/kinds", ranks=1)


def test_one_rank_creates_and_frees_a_window(mpi):
    mpi.run("fortran/sections", ranks=1)


def test_waiting_for_origins_in_each_binding(mpi):
    mpi.run("fortran/origins", ranks=3, machines=2)


def test_assertions_of_a_window(mpi):
    mpi.run("fortran/assertions", ranks=3, machines=3)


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


WIDE_DEFAULTS = """
include 'mpif.h'
integer(4) :: error, ranks, got(2), status(MPI_STATUS_SIZE)
call MPI_Init(error)
call MPI_Comm_size(MPI_COMM_WORLD, ranks, error)
got = [1, 2]
call MPI_Allreduce(MPI_IN_PLACE, got, 2_4, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
call MPI_Sendrecv_replace(got, 2_4, MPI_INTEGER, 0_4, 7_4, 0_4, 7_4, MPI_COMM_SELF, status, error)
print '(5(i0,1x))', kind(0), ranks, got, status(MPI_TAG)
call MPI_Finalize(error)
end
"""
PROFILER = r"""
#include <mpi.h>
#include <stdio.h>
int MPI_Barrier(MPI_Comm comm) { return puts("barrier") < 0 || PMPI_Barrier(comm); }
"""
PROFILED = """
%s
integer :: error
call MPI_Init(error)
call MPI_Barrier(MPI_COMM_WORLD, error)
call PMPI_Barrier(MPI_COMM_WORLD, error)
call MPI_Finalize(error)
end
"""
PLUG_IN = """
subroutine work(got) bind(C)
  %s
  integer :: got(2)
  integer :: sent
  common /kept/ sent
  integer(MPI_ADDRESS_KIND) :: place(1)
  %s :: absolute
  integer :: error
  got = [1, 0]
  sent = 7
  call MPI_Allreduce(MPI_IN_PLACE, got, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, error)
  call MPI_Get_address(sent, place(1), error)
  call MPI_Type_create_hindexed_block(1, 1, place, MPI_INTEGER, absolute, error)
  call MPI_Type_commit(absolute, error)
  call MPI_Sendrecv(MPI_BOTTOM, 1, absolute, 0, 0, got(2), 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, &
                    MPI_STATUS_IGNORE, error)
end
"""
LOADER = r"""
#include <dlfcn.h>
#include <mpi.h>
#include <stdio.h>
int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int i = 1, got[2]; i < argc; ++i) {
    ((void (*)(int*))dlsym(dlopen(argv[i], RTLD_NOW | RTLD_LOCAL), "work"))(got);
    printf("%d,%d\n", got[0], got[1]);
  }
  return MPI_Finalize();
}
"""


def compile_program(mpi, folder, text, *options, check=True):
    (folder / "program.f90").write_text(text)
    command = [mpi.build / "bin/mpifort", *options, "program.f90", "-o", "program"]
    return mpi.spawn(*command, cwd=folder).wait(check=check)


def test_mpif_h_keeps_its_kinds_under_wide_default_integers(mpi, tmp_path):
    compile_program(mpi, tmp_path, WIDE_DEFAULTS, "-fdefault-integer-8")
    assert mpi.run(tmp_path / "program", ranks=2).stdout.split() == "8 2 2 4 7".split() * 2


@pytest.mark.parametrize("binding", ["include 'mpif.h'", "use mpi", "use mpi_f08"])
def test_wide_integers_are_refused(mpi, tmp_path, binding):
    text = PROFILED % binding
    assert compile_program(mpi, tmp_path, text, "-fdefault-integer-8", check=False).returncode != 0


@pytest.mark.parametrize("binding", ["include 'mpif.h'", "use mpi", "use mpi_f08"])
def test_a_c_profiler_sees_each_call_but_those_to_pmpi(mpi, tmp_path, binding):
    command = [mpi.build / "bin/mpicc", "-xc", "-", "-c", "-o", tmp_path / "profiler.o"]
    mpi.spawn(*command, stdin=PROFILER).wait()
    compile_program(mpi, tmp_path, PROFILED % binding, "profiler.o")
    assert mpi.run(tmp_path / "program", ranks=1).stdout == "barrier\n"


@pytest.mark.parametrize("binding", ["include 'mpif.h'", "use mpi", "use mpi_f08"])
def test_every_loaded_object_knows_in_place_and_bottom(mpi, tmp_path, binding):
    handle = "type(MPI_Datatype)" if binding.endswith("f08") else "integer"
    compile_program(mpi, tmp_path, PLUG_IN % (binding, handle), "-shared", "-fPIC")
    copies = [shutil.copy(tmp_path / "program", tmp_path / name) for name in ("a.so", "b.so")]
    command = [mpi.build / "bin/mpicc", "-xc", "-", "-ldl", "-o", tmp_path / "loader"]
    mpi.spawn(*command, stdin=LOADER).wait()
    assert mpi.run(tmp_path / "loader", *copies, ranks=2).stdout.split() == ["2,7"] * 4


@LAYOUTS
def test_checkpoint_is_saved_restored_and_dropped(mpi, machines):
    mpi.run("fortran/checkpoint", ranks=3, machines=machines)


def test_every_binding_saves_arrays_and_sections_in_place(mpi):
    mpi.run("fortran/state", ranks=3, machines=2, options=["--checkpoint-every", 0])


def test_checkpoint_is_synced(mpi, tmp_path):
    mpi.run("fortran/checkpoint", "sync", ranks=3, options=["--checkpoint-dir", tmp_path])


def test_spawned_ranks_get_their_arguments_from_each_binding(mpi, tmp_path):
    mpi.run("fortran/spawn", ranks=1, machines=3, options=["--spare-machines", 2], cwd=tmp_path)


def test_every_binding_knows_its_team_and_attempt(mpi):
    result = mpi.run("fortran/teams", ranks=3, options=["--team-size", 1])
    assert sorted(result.stdout.splitlines()) == ["0 3 1", "1 3 2", "2 3 1"]


def test_every_binding_sees_a_machine_drain(mpi, tmp_path, monkeypatch):
    monkeypatch.setenv("TIDELOCK_RUN_DIR", str(tmp_path / "run"))
    job = mpi.start("fortran/health", ranks=3, machines=3)
    job.wait_for("good\n" * 3)
    Tool(mpi)("drain", 2)
    assert job.wait().returncode == 0
