"""Short frames that bypass their streams, on networks that treat datagrams badly."""

import re
import time

import pytest

from harness.process import eventually
from scenarios.common import PROGRAM, figures_of

FRAMES = "udp dport != 7460"
SOME = "numgen random mod 20 == 0"
FATES = {
    "delivered": "counter",
    "blocked": "counter drop",
    "rejected": "counter reject",
    "sometimes lost": f"{SOME} counter drop",
    # This overwrites a frame's first record. A checksum of 0 stands for none.
    "sometimes forged": f"{SOME} counter udp checksum set 0 @th,640,64 set 0x0101010101010101",
}


@pytest.mark.parametrize("fate", FATES)
def test_every_addition_counts_once(mpi, network, tmp_path, fate):
    """Only a busy link sends datagrams, so the job goes on for 2 s after the first."""
    net = network(2)
    for host in net.hosts:
        net.nft(host, f"add rule ip faults loss {FRAMES} {FATES[fate]}")
    untried = tmp_path / "untried"
    untried.touch()
    jobs = net.start(mpi, PROGRAM, "load", "seconds=0", "hot=1", f"while={untried}", ranks=4)

    def some_were_counted():
        rules = "".join(net.nft(host, "list chain ip faults loss") for host in net.hosts)
        return re.search("packets [1-9]", rules)

    eventually(some_were_counted, story=lambda: [job.output for job in jobs])
    time.sleep(2)
    untried.unlink()
    figures = figures_of("".join(job.wait(60).output for job in jobs), "load")
    assert figures["counted"] == figures["epochs"] > 0
