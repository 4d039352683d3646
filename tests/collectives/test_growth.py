"""A rank's cost for a call follows those it deals with, and not the size of the communicator."""

import re

import pytest

from harness.cases import everyone, passed

pytestmark = pytest.mark.cores(8)

FEW, MANY = 144, 576
MACHINES = 4
# The allocator counts the small blocks in its cache as used, which would hide up to 2 KB.
EXACT_HEAP = {"GLIBC_TUNABLES": "glibc.malloc.tcache_count=0"}


def costs(mpi, hosts, ranks):
    layout = dict(ranks=ranks, machines=MACHINES, prefix=hosts.prefix(0), env=EXACT_HEAP)
    result = mpi.run("collectives/growth", "all", f"each={ranks // MACHINES}", **layout)
    assert passed(result) == everyone(ranks, but=[ranks // 3])
    return {name: int(size) for name, size in re.findall(r"cost (\w+) (-?\d+)", result.stdout)}


@pytest.mark.unsanitized
def test_costs_at_four_times_the_ranks(mpi, network):
    hosts = network(1)
    few, many = costs(mpi, hosts, FEW), costs(mpi, hosts, MANY)
    # In bytes for each further rank. Three quarters of an all-to-all's 4 bytes leave their machine.
    limits = dict.fromkeys(["spread", "shared", "reversed", "scrambled", "sparse", "shrink"], 0.5)
    limits["alltoall"] = 4
    growth = {name: (many[name] - few[name]) / (MANY - FEW) for name in limits}
    assert {name: each for name, each in growth.items() if each > limits[name]} == {}
