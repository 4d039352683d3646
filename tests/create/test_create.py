"""Windows on a program's own memory, whose pages may move to the arena and back."""

import pytest

from harness.cases import cases_of, passed

CASES = [
    (program, case)
    for program in ["kinds", "writers", "children", "threads"]
    for case in cases_of(f"create/{program}")
]


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("program, case", CASES)
def test_case(mpi, program, case, machines):
    # On one core, each read would be over before the move.
    options = ["--bind-to", "none"] if case.endswith("direct_read") else []
    threads = "threads=serialized" if case.startswith("declared") else "threads=0"
    result = mpi.run(f"create/{program}", case, threads, machines=machines, options=options)
    assert passed(result) == [0, 1]
