"""Connections between live machines that break in the middle of large transfers."""

import re

import pytest


@pytest.mark.parametrize("mtu", [1500, 60000])
def test_a_firewalls_resets_lose_nothing_and_prove_no_crash(mpi, network, mtu):
    net = network(3, mtu=mtu)
    for host in net.hosts:
        net.reset_connections(host, one_in=150)
    for job in net.start(mpi, "engine/bulk", 5, ranks=6):
        job.wait(60)
    counters = "".join(net.nft(host, "list chain ip faults loss") for host in net.hosts)
    assert sum(map(int, re.findall(r"packets (\d+)", counters))) > 0
