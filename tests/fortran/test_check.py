"""mpifort's check of calls that use the wrong memory."""

import re
from pathlib import Path

import pytest

WRONG = """\
      subroutine halo(field)
      include 'mpif.h'
      integer field(4, 4), request, error
      call MPI_Irecv(field(%s), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF,
     &  request, error)
      end
"""
PROJECT = """
cmake_minimum_required(VERSION 3.22)
project(model Fortran)
find_package(MPI REQUIRED)
set(CMAKE_Fortran_COMPILER_LAUNCHER ${MPI_Fortran_COMPILER} --check)
add_library(model halo.f)
target_link_libraries(model MPI::MPI_Fortran)
"""


@pytest.fixture
def mpifort(mpi, tmp_path):
    def run(*arguments):
        return mpi.spawn(mpi.build / "bin/mpifort", *arguments, cwd=tmp_path).wait(check=False)

    if not run("--version").stdout.startswith("GNU Fortran"):
        pytest.skip("the check needs gfortran")
    return run


@pytest.mark.parametrize("name", ["header.F90", "modules.f90", "imports.F90", "wide.f90"])
def test_each_call_gets_its_verdict(mpifort, name):
    source = Path(__file__).parent / "checked" / name
    version = int(mpifort("-dumpversion").stdout.split(".")[0])
    expected = set()
    for number, line in enumerate(source.read_text().splitlines(), 1):
        mark = re.search(r"\) ! (error|warning)(?: until (\d+))?$", line)
        if mark and version <= int(mark[2] or version):
            expected.add((str(number), mark[1]))
    widening = "-fdefault-integer-8" if name == "wide.f90" else "-fdefault-real-8"
    result = mpifort("--check", "-ffree-line-length-none", widening, source)
    found = set(re.findall(rf"{name}:(\d+): (error|warning): ", result.stderr))
    if version > 15:  # whose own faults are unknown, so that the check only warns of them
        found, expected = ({number for number, _ in each} for each in (found, expected))
    assert (found, result.returncode) == (expected, 1), result.stderr


def test_a_wrong_call_is_refused_with_its_line_and_remedy(mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG % "1, :")
    result = mpifort("-w", "-c", "halo.f", "-o", "out.o")
    assert re.match(r"halo.f:[45]: error: argument 1 of mpi_irecv .*\n  Remedy: ", result.stderr)
    assert result.returncode == 1 and not (tmp_path / "out.o").exists()
    assert mpifort("-E", "-cpp", "halo.f").returncode == 0
    assert mpifort("--no-check", "-c", "halo.f", "-o", "out.o").returncode == 0
    assert (tmp_path / "out.o").exists()


def test_the_check_of_a_right_file_says_and_leaves_nothing(mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG % ":, 1")
    assert mpifort("--check", "halo.f").returncode == 0
    assert mpifort("-cpp", "-MD", "-MF", "needs", "-c", "halo.f", "-oout.o").stderr == ""
    assert sorted(path.name for path in tmp_path.glob("[hno]*")) == ["halo.f", "needs", "out.o"]


def test_the_check_takes_no_input_and_leaves_no_statistics(mpi, mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG % ":, 1")
    (tmp_path / "out").mkdir()
    script = 'echo "      end" | "$0" -fstack-usage halo.f -x f77 /dev/stdin -o out/model'
    mpi.spawn("sh", "-c", script, mpi.build / "bin/mpifort", cwd=tmp_path).wait()
    assert (tmp_path / "out/model").exists() and not list(tmp_path.glob("*.su"))


def test_a_wrong_datatype_that_no_option_caused_is_a_warning(mpifort, tmp_path):
    call = "call MPI_Allreduce(MPI_IN_PLACE, x, 1, MPI_REAL, MPI_SUM, MPI_COMM_SELF, i)"
    (tmp_path / "sum.f90").write_text(f"use mpi\nreal(8) x\n{call}\nend\n")
    result = mpifort("-c", "sum.f90")
    assert result.returncode == 0 and result.stderr.startswith("sum.f90:3: warning: ")
    assert mpifort("-w", "-c", "sum.f90").stderr == ""


def test_a_directive_that_gfortran_cannot_print_hides_no_call(mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG.replace("      end", "!$acc wait\n      end") % "1, :")
    assert ": error: argument 1 of mpi_irecv" in mpifort("--check", "-fopenacc", "halo.f").stderr


def test_a_file_that_gfortran_cannot_print_is_warned_of(mpi, mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG % "1, :")
    compiler = ["sh", "-c", 'case "$*" in *-fdump-*) exit 4; esac', "sh", "halo.f"]
    checker = mpi.build / "libexec/tidelock/check_fortran"
    result = mpi.spawn(checker, *compiler, cwd=tmp_path).wait()
    assert result.stderr.startswith("halo.f: warning: its MPI calls are not checked")


def test_wide_integers_are_refused_in_a_file_with_no_buffer(mpifort, tmp_path):
    (tmp_path / "rank.f90").write_text("call MPI_Comm_rank(icomm, me, ierror)\nend\n")
    result = mpifort("--check", "-fdefault-integer-8", "rank.f90")
    assert result.stderr.startswith("rank.f90:1: error: argument 2 of mpi_comm_rank has kind 8")
    assert mpifort("--check", "rank.f90").stderr == ""


def test_short_integers_are_refused_in_a_file_with_no_buffer(mpifort, tmp_path):
    (tmp_path / "step.f90").write_text("call MPIX_State_offer(icomm, 'tide', iloop, i)\nend\n")
    result = mpifort("--check", "step.f90")
    assert result.stderr.startswith("step.f90:1: error: argument 3 of mpix_state_offer is a short")
    assert "short" not in mpifort("--check", "-fdefault-integer-8", "step.f90").stderr


def test_the_compiler_reports_a_syntax_error_once(mpifort, tmp_path):
    (tmp_path / "halo.f").write_text(WRONG % "(")
    result = mpifort("--check", "halo.f")
    assert (result.returncode, result.stderr.count("Error:")) == (1, 1)


def test_a_call_is_followed_into_another_file_of_the_command(mpifort, tmp_path):
    text = (Path(__file__).parent / "checked/modules.f90").read_text()
    (tmp_path / "halos.f90").write_text(text[: text.index("subroutine handing_on")])
    (tmp_path / "step.f90").write_text("use halos\ntype(cell) :: c(3)\ncall post(c%u)\nend\n")
    assert mpifort("--check", "halos.f90", "step.f90").stderr.startswith("step.f90:3: error: ")


@pytest.mark.unsanitized  # FindMPI drops the sanitizer's options
def test_cmake_runs_the_check_as_a_launcher(mpi, mpifort, tmp_path):
    (tmp_path / "CMakeLists.txt").write_text(PROJECT)
    (tmp_path / "halo.f").write_text(WRONG % ":, 1")
    compiler = mpifort("-show").stdout.split()[0]
    settings = [f"-DMPI_HOME={mpi.build}", f"-DCMAKE_Fortran_COMPILER={compiler}"]
    mpi.spawn("cmake", "-GNinja", "-S.", "-Bout", *settings, cwd=tmp_path).wait()
    mpi.spawn("cmake", "--build", "out", cwd=tmp_path).wait()
    assert (tmp_path / "out/libmodel.a").exists()
    (tmp_path / "halo.f").write_text(WRONG % "1, :")
    result = mpi.spawn("cmake", "--build", "out", cwd=tmp_path).wait(check=False)
    assert result.returncode != 0 and re.search(r"halo.f:[45]: error: ", result.stdout)
