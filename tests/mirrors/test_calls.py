"""Mirrored windows in a job without faults."""

import os

import pytest

from contract.matrix import each
from harness.cases import TESTS
from harness.launcher import ROOT


@each("machines", [1, 2, 4])
@each(
    "rule",
    [
        "every_rank_draws_other_numbers",
        "an_exclusive_lock_guards_a_get_and_a_put",
        "it_takes_every_passive_target_call",
        "it_outlasts_its_handles_and_grows_with_zeros",
    ],
)
def test_rule(case, rule, machines):
    case(rule, machines=machines)


@pytest.mark.parametrize(
    "rule",
    [
        "the_largest_window_is_written_and_read_whole",
        "each_handle_has_its_own_unit",
        "bad_arguments_change_nothing",
    ],
)
def test_argument(case, rule):
    case(rule)


def test_threads(case):
    case("threads_open_it_together", threads=1)


def test_fortran(mpi):
    mpi.run("fortran/mirrored", ranks=3, machines=3)


@pytest.mark.unsanitized
def test_python(mpi):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    env = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}
    command = [os.environ["MPI4PY_PYTHON"], "-Bm", "mpi4py", TESTS / "mirrors/tally.py"]
    assert mpi.run(*command, ranks=3, machines=3, env=env).stdout == "6\n"
