"""Installed trees work after being moved, for an ordinary user, with the checkout out of sight.

With TIDELOCK_TEST_CLONE=1 they are built from a fresh clone, which takes some minutes.
"""

import os
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.launcher import ROOT

HELLO = """
#include <mpi.h>
#include <mpi-ext.h>
#include <stdio.h>
int main(void) {
  int size;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("c %d\\n", size);
  return MPI_Finalize();
}
"""
HELLO_FORTRAN = """
use mpi_f08
integer :: ranks
call MPI_Init()
call MPI_Comm_size(MPI_COMM_WORLD, ranks)
print '(a,i0)', 'fortran ', ranks
call MPI_Finalize()
end
"""
PROJECT = """
cmake_minimum_required(VERSION 3.22)
project(hello C CXX Fortran)
find_package(MPI REQUIRED)
add_executable(c ../hello.c)
target_link_libraries(c MPI::MPI_C)
add_executable(fortran ../hello.f90)
target_link_libraries(fortran MPI::MPI_Fortran)
"""
USE_EVERY_WAY = """
mpicc hello.c -o wrapped && mpirun -n 2 ./wrapped && ./wrapped
mpifort hello.f90 -o wrapped && mpiexec -n 1 ./wrapped
export PKG_CONFIG_PATH="$TREE/lib/pkgconfig"
cc hello.c $(pkg-config --cflags --libs tidelock) -o configured && mpiexec -n 3 ./configured
gfortran hello.f90 $(pkg-config --cflags --libs mpi-fort) -o configured && mpiexec -n 2 ./configured
unset PKG_CONFIG_PATH
(cmake -S project -B found -G Ninja && cmake --build found) >&2
mpiexec -n 4 found/c && mpiexec -n 3 found/fortran
mpiexec -n 4 "$TREE/libexec/tidelock/ensemble" --members 1 --steps 10 --tile 16 >&2
tidelock jobs --json
"""
BUILD_THE_ENSEMBLE = """
source=$TREE/share/tidelock/examples/ensemble
find "$source" -name '*.cpp' |
  xargs -n 4 -P 4 mpicxx -std=c++20 -ffp-contract=off -DFMT_HEADER_ONLY -I"$source" -c
mpicxx ./*.o -o ensemble
mpiexec -n 12 --machines 3 --team-size 4 ./ensemble --members 4 --steps 10 --fault kill:5:start:1
"""

pytestmark = [
    pytest.mark.computing,
    pytest.mark.unsanitized,
    pytest.mark.skipif(os.geteuid() != 0, reason="changing user and hiding folders need root"),
]


@pytest.fixture
def home():
    """Not under pytest's folder, which only its owner can enter."""
    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        yield Path(folder)


def install(mpi, build, way, tree):
    if way == "cmake":
        outdated = Path("first/share/tidelock/examples/ensemble/recovery/gathering.cpp")
        outdated.parent.mkdir(parents=True)
        outdated.write_text("#error release 0.1.0 installed this, and the example would compile it")
        mpi.spawn("cmake", "--install", build, "--prefix", "first").wait()
        assert not outdated.exists()
        shutil.move("first", tree)
        return
    mpi.spawn("cpack", "--config", build / "CPackConfig.cmake", "-B", "package").wait(300)
    (package,) = Path("package").glob("tidelock_*.deb")
    mpi.spawn("dpkg-deb", "--extract", package, "root").wait()
    assert [*Path("root").iterdir(), *Path("root/opt").iterdir()] == [
        Path("root/opt"),
        Path("root/opt/tidelock"),
    ]
    shutil.move("root/opt/tidelock", tree)


def run_as_user(mpi, home, script):
    hide = 'for folder in "$1" "$2"; do mount -t tmpfs none "$folder"; done; shift 2; exec "$@"'
    user = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "env", "-i"]
    tree = home / "tree"
    settings = [f"TREE={tree}", f"PATH={tree}/bin:/usr/bin:/bin", f"TIDELOCK_RUN_DIR={home}/run"]
    command = ["unshare", "--mount", "sh", "-ec", hide, "sh", mpi.build, ROOT, *user, *settings]
    return mpi.spawn(*command, "sh", "-ec", script, cwd=home).wait(600)


@pytest.mark.parametrize("way", ["cmake", "package"])
def test_an_installed_tree(mpi, home, tmp_path, way):
    from_clone = "TIDELOCK_TEST_CLONE" in os.environ
    if from_clone:
        mpi.spawn("git", "clone", ROOT.as_uri(), "clone").wait()
        mpi.spawn("make", "-C", "clone").wait(3600)
    install(mpi, tmp_path / "clone/build" if from_clone else mpi.build, way, home / "tree")
    if from_clone:
        shutil.rmtree("clone")

    (home / "hello.c").write_text(HELLO)
    (home / "hello.f90").write_text(HELLO_FORTRAN)
    (home / "project").mkdir()
    (home / "project/CMakeLists.txt").write_text(PROJECT)
    jobs = [("c", 2), ("c", 1), ("fortran", 1), ("c", 3), ("fortran", 2), ("c", 4), ("fortran", 3)]
    expected = "".join(f"{language} {ranks}\n" * ranks for language, ranks in jobs) + "[]\n"
    assert run_as_user(mpi, home, USE_EVERY_WAY).stdout == expected
    # The two trees hold the same sources, and compiling them is slow.
    if way == "package" or from_clone:
        result = run_as_user(mpi, home, BUILD_THE_ENSEMBLE)
        assert "4 members, each counted once" in result.stdout
        assert "team 1 started again" in result.stderr


def test_another_mpi_is_not_overwritten(mpi, tmp_path):
    other = tmp_path / "usr/bin/mpiexec"
    other.parent.mkdir(parents=True)
    other.write_text("another MPI")
    result = mpi.spawn("cmake", "--install", mpi.build, "--prefix", "usr").wait(check=False)
    assert result.returncode != 0 and "another" in result.stderr
    assert [path for path in (tmp_path / "usr").rglob("*") if path.is_file()] == [other]
    assert other.read_text() == "another MPI"
