"""The tidelock module. $MPI4PY_PYTHON names an interpreter whose mpi4py uses the standard ABI."""

import os
import re
from pathlib import Path

import pytest

from harness.launcher import ROOT


@pytest.mark.unsanitized
@pytest.mark.parametrize("machines", [1, 3])
def test_next_holder_reads_and_repairs_a_report(mpi, machines):
    if "MPI4PY_PYTHON" not in os.environ:
        pytest.skip("needs MPI4PY_PYTHON")
    settings = {"PYTHONPATH": str(ROOT / "python"), "LD_LIBRARY_PATH": str(mpi.build / "lib")}
    python, script = os.environ["MPI4PY_PYTHON"], Path(__file__).with_name("recover.py")
    result = mpi.run(python, "-Bm", "mpi4py", script, ranks=3, machines=machines, env=settings)
    assert result.stdout == "repaired\n"


def test_constants_are_those_of_the_headers(mpi):
    headers = "".join((mpi.build / "include" / name).read_text() for name in ("mpi.h", "mpi-ext.h"))
    expected = re.findall(r"#define MPIX_(?:ERR|RECLAIM|RANGE)_(\w+) (\d+)", headers)
    module = (ROOT / "python/tidelock.py").read_text()
    assert re.findall(r"^(?:ERR_| +)([A-Z_]+) = (\d+)$", module, re.MULTILINE) == expected
