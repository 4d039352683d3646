"""Epochs whose data a slow link compresses."""

import re

import pytest
from harness.cases import everyone, passed
from harness.process import eventually
from health.faults import thin_link

STRIP_BYTES = 8 * 4000
# A path that let a whole strip pass in one burst would rightly be measured as fast.
SLOW = {"rate": "100mbit", "burst": "2k"}


def bytes_sent(net, mpi, host):
    counter = "/sys/class/net/eth0/statistics/tx_bytes"
    return int(mpi.spawn(*net.prefix(host), "cat", counter).wait().stdout)


def start(net, mpi, tmp_path, *settings):
    case = ["engine/strips", "strips_go_round", f"stop={tmp_path}/stop", *settings]
    return net.start(mpi, *case, ranks=8)


def finish(jobs, tmp_path):
    (tmp_path / "stop").touch()
    assert sorted(rank for job in jobs for rank in passed(job.wait())) == everyone(8)


@pytest.mark.parametrize("kind", ["smooth", "leaps", "rough"])
def test_a_slow_link_sends_fewer_bytes_and_resets_lose_none(mpi, network, points, tmp_path, kind):
    net = network(2)
    restored = points.watch("operation_restored")
    with thin_link(net, 1, **SLOW):
        jobs = start(net, mpi, tmp_path, f"{kind}=1")
        restored.wait(count=100)

        def is_small():
            sent, count = bytes_sent(net, mpi, 0), len(restored.arrivals())
            restored.wait(count=count + 1000)
            sent, count = bytes_sent(net, mpi, 0) - sent, len(restored.arrivals()) - count
            return sent < count / 2 * STRIP_BYTES / 2

        eventually(is_small)
        net.reset_connections(1, one_in=20)
        eventually(lambda: re.search(r"packets [1-9]", net.nft(1, "list chain ip faults loss")))
        net.heal()
        finish(jobs, tmp_path)


def test_noise_crosses_a_slow_link_as_it_is(mpi, network, points, tmp_path):
    net = network(2)
    refused = points.watch("operation_left_plain")
    with thin_link(net, 1, **SLOW):
        jobs = start(net, mpi, tmp_path, "noise=1")
        refused.wait(count=8)
        finish(jobs, tmp_path)
