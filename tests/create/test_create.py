"""Windows on a program's own memory."""

import pytest

from harness.cases import cases_of, passed

CASES = [
    (program, case)
    for program in ["kinds", "overlaps", "children", "threads"]
    for case in cases_of(f"create/{program}")
]


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("program, case", CASES)
def test_case(mpi, program, case, machines):
    # On one core, each read would be over before the window is freed.
    options = ["--bind-to", "none"] if "direct_read" in case else []
    threads = "threads=serialized" if case.startswith("declared") else "threads=0"
    result = mpi.run(f"create/{program}", case, threads, machines=machines, options=options)
    assert passed(result) == [0, 1]


@pytest.mark.whole_cores
@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("window", ["create", "dynamic"])
@pytest.mark.parametrize(
    "case", [*cases_of("create/delegations"), "a_protected_page_is_an_error call=get"]
)
def test_delegation(mpi, case, window, machines):
    words = [*case.split(), f"window={window}", "threads=serialized"]
    result = mpi.run("create/delegations", *words, machines=machines, options=["--bind-to", "none"])
    assert passed(result) == ([0] if case.startswith("report") else [0, 1])


@pytest.mark.parametrize("machines", [1, 2])
@pytest.mark.parametrize("window", ["create", "dynamic"])
@pytest.mark.parametrize("case", cases_of("create/rows"))
def test_row(mpi, case, window, machines):
    result = mpi.run(
        "create/rows", case, f"window={window}", "threads=serialized", machines=machines
    )
    assert passed(result) == ([0] if case.startswith("report") else [0, 1])
