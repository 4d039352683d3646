"""The generated C binding, the library's symbols and the compiler wrappers."""

import re
import shutil

import pytest

from harness.launcher import ROOT

HELLO = """
#include <mpi-ext.h>
int main(void) { return MPI_Init(0, 0) + MPI_Finalize() + (TIDELOCK - 1); }
"""


def test_entry_points_check_narrow_and_refuse(mpi):
    result = mpi.run("abi/wrappers", ranks=1)
    assert result.stderr == "Tidelock does not provide MPI_Register_datarep\n"


def test_call_before_init_is_fatal_and_named(mpi):
    result = mpi.run("abi/wrappers", "early", ranks=1, check=False)
    assert result.returncode != 0
    assert re.search("MPI_Barrier.*MPI_Init", result.stderr), result


def test_library_exports_exactly_what_the_headers_declare(mpi):
    headers = "".join((mpi.build / "include" / name).read_text() for name in ("mpi.h", "mpi-ext.h"))
    declared = re.findall(r"^\w+ (P?MPIX?_\w+)\(", headers, re.MULTILINE)
    symbols = mpi.spawn("nm", "-D", "--defined-only", mpi.build / "lib/libmpi_abi.so.1").wait()
    exported = {name: kind for _, kind, name in map(str.split, symbols.stdout.splitlines())}
    for_fortran = {f"tidelock_attribute_{way}_integer": "T" for way in ("from", "to")}
    public = {name: "T" if name.startswith("P") else "W" for name in declared}
    variables = dict.fromkeys(re.findall(r"^extern \S+ (MPI_\w+);", headers, re.MULTILINE), "B")
    assert exported == public | variables | for_fortran


def test_docs_list_every_unsupported_routine(mpi):
    wrappers = "".join(path.read_text() for path in mpi.build.glob("generated/mpi/binding/*.cpp"))
    refused = {name.removesuffix("_c") for name in re.findall(r'unsupported\("(\w+)"', wrappers)}
    section = (ROOT / "docs/routines.md").read_text().partition("## Not supported")[2]
    rows = "".join(line for line in section.splitlines() if line.startswith("|"))
    patterns = [name.replace("*", ".*") for name in re.findall(r"`(MPI_[\w*]+)`", rows)]
    assert {name for name in refused if not re.fullmatch("|".join(patterns), name)} == set()


@pytest.mark.parametrize(
    "wrapper, language", [("mpicc", "-xc -std=c89"), ("mpicxx", "-xc++ -std=c++98")]
)
def test_wrapper_works_from_a_moved_tree(mpi, tmp_path, wrapper, language):
    tree = tmp_path / "moved tree"
    for folder in "lib", "include":
        shutil.copytree(mpi.build / folder, tree / folder, symlinks=True)
    (tree / "bin").mkdir()
    compiler = shutil.copy(mpi.build / "bin" / wrapper, tree / "bin")
    strict = [*language.split(), "-pedantic", "-Wall", "-Wextra", "-Werror"]
    mpi.spawn(compiler, *strict, "-", "-o", tmp_path / "hello", stdin=HELLO).wait()
    assert f"{tree}/lib/libmpi_abi.so.1" in mpi.spawn("ldd", tmp_path / "hello").wait().stdout
    mpi.run(tmp_path / "hello")


@pytest.mark.computing
@pytest.mark.unsanitized
def test_cmake_finds_all_three_languages(mpi, tmp_path):
    (tmp_path / "hello.c").write_text(HELLO)
    (tmp_path / "CMakeLists.txt").write_text(
        """
        cmake_minimum_required(VERSION 3.22)
        project(user C CXX Fortran)
        find_package(MPI 5.0 REQUIRED COMPONENTS C CXX Fortran)
        message(STATUS "f08: ${MPI_Fortran_HAVE_F08_MODULE}")
        add_executable(hello hello.c)
        target_link_libraries(hello MPI::MPI_C)
        """
    )
    found = mpi.spawn("cmake", "-GNinja", f"-DMPI_HOME={mpi.build}", ".", cwd=tmp_path).wait(300)
    assert "f08: TRUE" in found.stdout
    mpi.spawn("ninja", cwd=tmp_path).wait()
    mpi.run(tmp_path / "hello")


def test_a_program_with_its_own_replace_builds_and_learns_its_command(mpi):
    assert mpi.run("abi/own_replace", ranks=1).stdout == f"{mpi.program('abi/own_replace')}\n"
