"""The tidelock module. $MPI4PY_PYTHON names an interpreter whose mpi4py uses the standard ABI."""

import os
import re
from pathlib import Path

import pytest

from harness.launcher import ROOT


@pytest.fixture
def output_of(mpi):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    settings = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}

    def run(name, **layout):
        python, script = os.environ["MPI4PY_PYTHON"], Path(__file__).with_name(name)
        return mpi.run(python, "-Bm", "mpi4py", script, **layout, env=settings).stdout

    return run


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 3])
def test_next_holder_reads_and_repairs_a_report(output_of, machines):
    assert output_of("recover.py", ranks=3, machines=machines) == "repaired\n"


def test_constants_are_those_of_the_headers(mpi):
    headers = "".join((mpi.build / "include" / name).read_text() for name in ("mpi.h", "mpi-ext.h"))
    expected = re.findall(r"#define MPIX_(?:ERR|RECLAIM|RANGE|RANK)_(\w+) (\d+)", headers)
    module = (ROOT / "python/tidelock.py").read_text()
    assert re.findall(r"^(?:ERR_| +)([A-Z_]+) = (\d+)$", module, re.MULTILINE) == expected


@pytest.mark.unsanitized
def test_other_ranks_resume_from_a_checkpoint(output_of):
    assert output_of("resume.py", ranks=4, machines=2) == "resumed\n"


@pytest.mark.unsanitized
def test_a_spare_stands_in(output_of):
    assert output_of("stand_in.py", ranks=4, machines=2) == "rank 2 is number 1 of the pair\n"
