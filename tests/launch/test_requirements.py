"""A build that lacks something says what, and needs neither root nor apt to get that far."""

import os
import shutil

import pytest

from harness.launcher import ROOT

pytestmark = [pytest.mark.computing, pytest.mark.unsanitized]  # the build under test plays no part


def configure(mpi, folder, *options, **settings):
    command = ["cmake", "-S", ROOT, "-B", folder, "-G", "Ninja", "-DBUILD_TESTING=OFF", *options]
    return mpi.spawn(*command, **settings).wait(timeout=300, check=False)


def test_make_names_the_missing_tools_where_there_is_no_apt(mpi, tmp_path):
    for tool in "bash", "make", "nproc", "echo":
        os.symlink(shutil.which(tool), tmp_path / tool)
    settings = {"PATH": str(tmp_path), "CXX": "", "MAKEFLAGS": ""}
    result = mpi.spawn(tmp_path / "make", "-C", ROOT, env=settings).wait(check=False)
    assert result.returncode != 0
    assert all(name in result.stderr for name in ["CMake 3.22", "Ninja", "C++ compiler"])


def test_all_missing_libraries_are_named_at_once(mpi, tmp_path):
    hidden = [f"-DCMAKE_DISABLE_FIND_PACKAGE_{name}=ON" for name in ("fmt", "CLI11")]
    result = configure(mpi, tmp_path, *hidden)
    assert result.returncode != 0
    assert "fmt-devel" in result.stderr and "libcli11-dev" in result.stderr
    assert "sodium" not in result.stderr


def test_a_fortran_compiler_that_is_asked_for_must_exist(mpi, tmp_path):
    result = configure(mpi, tmp_path, env={"FC": "no-such-fortran"})
    assert result.returncode != 0 and "no-such-fortran" in result.stderr


def test_there_is_no_mpifort_without_its_library(mpi, tmp_path):
    assert configure(mpi, tmp_path, "-DTIDELOCK_FORTRAN=OFF").returncode == 0
    assert sorted(path.name for path in (tmp_path / "bin").iterdir()) == ["mpicc", "mpicxx"]
