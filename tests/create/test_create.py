"""Windows on a program's own memory, whose pages may move to the arena and back."""

import re
from pathlib import Path

import pytest

CASES = [
    (program, case)
    for program in ["kinds", "writers", "children", "threads"]
    for case in re.findall(r"CASE\((\w+)\)", Path(__file__).with_name(f"{program}.cpp").read_text())
]


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("program, case", CASES)
def test_case(mpi, program, case, machines):
    # On one core, each read would be over before the move.
    options = ["--bind-to", "none"] if case.endswith("direct_read") else []
    result = mpi.run(f"create/{program}", case, ranks=2, machines=machines, options=options)
    assert result.stdout.count("passed") == 2
