"""MPI-IO, with real processes and files."""

import os
from pathlib import Path

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.parametrize("machines", [1, 4])


@pytest.fixture
def survivors(mpi, machines, tmp_path):
    def run(program, *arguments, ranks=4, prefix=()):
        layout = {"ranks": ranks, "machines": machines, "prefix": prefix}
        job = mpi.run(f"files/{program}", *arguments, **layout, cwd=tmp_path)
        return passed(job)

    return run


def test_semantics(survivors):
    assert survivors("semantics", "all", "threads=1") == everyone(4)


def test_no_write_lands_on_another(survivors):
    assert survivors("overwrites", "all") == everyone(4)


def test_locks_order_the_calls(survivors):
    assert survivors("locks", "all", "threads=1") == everyone(4)


@pytest.mark.cores(5)
def test_random_views_match_a_model(survivors, machines):
    assert survivors("random_views", "play", f"seed={machines}", "rounds=150", ranks=5) == everyone(
        5
    )


@pytest.mark.parametrize(
    "case, dead",
    [
        ("a_short_write_fails_at_every_rank", []),
        ("a_full_disk_fails_every_form", []),
        ("a_rank_dies_before_a_nonblocking_call", [1]),
    ],
)
def test_faults(survivors, case, dead):
    assert survivors("faults", case) == everyone(4, but=dead)


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting needs root")
def test_a_disk_that_fills(survivors):
    script = 'mkdir disk && mount -t tmpfs -o size=1m tmpfs disk && cd disk && exec "$@"'
    prefix = ["unshare", "--mount", "sh", "-c", script, "sh"]
    assert survivors("faults", "a_disk_fills_under_small_blocks", prefix=prefix) == everyone(4)


@pytest.mark.parametrize("victim, block", [(0, 64), (2, 64), (3, 1 << 20)])
def test_a_death_fails_the_call_and_loses_no_finished_write(survivors, victim, block):
    left = survivors("faults", "a_rank_dies_in_a_call", f"victim={victim}", f"block={block}")
    assert left == everyone(4, but=[victim])


@pytest.mark.parametrize("victim", [0, 2])
def test_a_death_never_leaves_a_file_half_open(survivors, victim):
    left = survivors("faults", "a_rank_dies_while_files_open_and_close", f"victim={victim}")
    assert left == everyone(4, but=[victim])


def test_fortran(mpi, machines, tmp_path):
    mpi.run("fortran/files", ranks=4, machines=machines, cwd=tmp_path)


@pytest.mark.unsanitized
def test_python(mpi, machines, tmp_path):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    command = os.environ["MPI4PY_PYTHON"], "-Bm", "mpi4py", Path(__file__).with_name("field.py")
    settings = {"LD_LIBRARY_PATH": str(mpi.build / "lib")}
    result = mpi.run(*command, ranks=4, machines=machines, env=settings, cwd=tmp_path)
    assert result.stdout == "True\n"
