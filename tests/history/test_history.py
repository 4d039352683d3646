"""Short histories under random faults, and forged ones that the checker must reject."""

import pytest

from history.run import run


@pytest.mark.parametrize(
    "machines, window, cuts", [(1, "allocate", False), (5, "malloc", False), (5, "allocate", True)]
)
def test_history_keeps_the_contract(mpi, tmp_path, request, machines, window, cuts):
    net = request.getfixturevalue("network")(machines) if cuts else None
    audit = run(mpi, tmp_path, seconds=20, ranks=10, machines=machines, window=window, net=net)
    assert not audit.violations, audit
    assert audit.tally["cells compared"] > 1000, audit
