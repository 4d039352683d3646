"""What an engine's dials cost, and what it says of them, while its path to a live peer is cut."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

from harness.network import Network
from harness.process import eventually, send_signal
from scenarios.common import footprint, start

MOST_EXTRA = 10  # sockets: a pair has two links, and each keeps five dials
HANDSHAKE_LIMIT = 8  # seconds for which a connection that the cut caught half made is kept


def _dials(net):
    return sum(net.tcp_counter(host, "ActiveOpens") for host in net.hosts)


def _sockets(pid):
    """Leaves out the files that an engine has open for a moment."""
    count = 0
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            count += os.readlink(descriptor).startswith("socket:")
    return count


def _descriptors(pid):
    return footprint(pid)[1]


def _watch(engines, seconds, pick, count=_descriptors):
    """The least or the most descriptors that each engine has in that time."""
    samples, end = [[count(pid) for pid in engines]], time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.02)
        samples.append([count(pid) for pid in engines])
    return [pick(counts) for counts in zip(*samples)]


def stuck_link(launcher, fault):
    """Returns what host 0 says of its link to host 1, once `fault` has struck the network."""
    with Network(3) as net:
        job = start(launcher, "load", ranks=3, machines=3, net=net, seconds=600, tolerant=1)
        job.await_work()
        fault(net)
        line = f"the link from {net.addresses[0]} to {net.addresses[1]} is stuck: (.*)\n"
        return eventually(lambda: re.search(line, job.processes[0].output))[1]


def cut_pair(launcher, one_way, seconds=5):
    """Hosts 0 and 1 cannot talk, but both reach host 2, so each knows that the other lives."""
    with Network(3) as net:
        job = start(launcher, "load", ranks=6, machines=3, net=net, seconds=600, rest=0.001)
        engines = job.groups
        time.sleep(2)  # a lifeline that was missed at the start is dialled again by then
        before = _watch(engines, 0.5, min)
        sockets = _watch(engines, 0.1, min, _sockets)
        dials = -_dials(net)
        net.cut([0], [1], one_way)
        during = _watch(engines, seconds, max, _sockets)
        dials += _dials(net)
        net.heal()
        deadline = time.monotonic() + HANDSHAKE_LIMIT + 2
        while (after := _watch(engines, 0.5, min)) != before and time.monotonic() < deadline:
            continue
        send_signal([job.processes[0].pid], signal.SIGINT)
        for process in job.processes:
            process.wait(check=False)
    figures = {"dials": dials, "extra": max(most - old for most, old in zip(during, sockets))}
    assert dials > 2 * MOST_EXTRA, f"too few dials to test the bound: {figures}"
    assert figures["extra"] <= MOST_EXTRA, f"from {sockets} to {during} sockets"
    assert after == before, f"from {before} to {after} descriptors"
    return figures
