"""Every call that waits for a rank ends when that rank dies, revokes or is cut off."""

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.whole_cores

PROGRAM = "messaging/waits"


@pytest.mark.parametrize("absent, machines", [(0, 1), (2, 3)])
def test_a_death_ends_every_wait(mpi, absent, machines):
    result = mpi.run(PROGRAM, "death", "threads=1", f"absent={absent}", ranks=3, machines=machines)
    assert passed(result) == everyone(3, but=[absent])


@pytest.mark.parametrize("by, machines", [(2, 1), (2, 3), (1, 2)])
def test_a_revocation_ends_every_wait(mpi, by, machines):
    result = mpi.run(PROGRAM, "revocation", "threads=1", f"by={by}", ranks=3, machines=machines)
    assert passed(result) == everyone(3)


def test_a_cut_ends_every_wait(mpi, network):
    net = network(2)
    hosts = net.start(mpi, PROGRAM, "cut", "threads=1", ranks=3, options=["--expel-after", 5])
    for host in hosts:
        host.wait_for("ready")
    net.isolate(1)
    results = [host.wait(check=False) for host in hosts]
    assert sorted(rank for result in results for rank in passed(result)) == everyone(3)
