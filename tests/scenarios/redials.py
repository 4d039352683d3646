"""What hurried dials cost an engine in descriptors, while its path to a live peer is cut."""

import signal
import time

from harness.network import Network
from harness.process import send_signal
from scenarios.common import footprint, start

# Dials come every 100 ms and are given up after 500 ms. The rest is for the peer's dials, and for
# files that the engine has open for a moment.
MOST_EXTRA = 10
HANDSHAKE_LIMIT = 8  # seconds for which a connection that the cut caught half made is kept


def _dials(net):
    return sum(net.tcp_counter(host, "ActiveOpens") for host in net.hosts)


def _descriptors(engines):
    return [footprint(pid)[1] for pid in engines]


def _watch(engines, seconds, pick):
    """The least or the most descriptors that each engine has in that time."""
    samples, end = [_descriptors(engines)], time.monotonic() + seconds
    while time.monotonic() < end:
        time.sleep(0.02)
        samples.append(_descriptors(engines))
    return [pick(counts) for counts in zip(*samples)]


def cut_pair(launcher, one_way, seconds=5):
    """Hosts 0 and 1 cannot talk, but both reach host 2, so each knows that the other lives."""
    with Network(3) as net:
        job = start(launcher, "load", ranks=6, machines=3, net=net, seconds=600, rest=0.001)
        engines = job.groups
        time.sleep(2)  # a lifeline that was missed at the start is dialled again by then
        before = _watch(engines, 0.5, min)
        dials = -_dials(net)
        net.cut([0], [1], one_way)
        during = _watch(engines, seconds, max)
        dials += _dials(net)
        net.heal()
        deadline = time.monotonic() + HANDSHAKE_LIMIT + 2
        while (after := _watch(engines, 0.5, min)) != before and time.monotonic() < deadline:
            continue
        send_signal([job.processes[0].pid], signal.SIGTERM)
        for process in job.processes:
            process.wait(check=False)
    figures = {"dials": dials, "extra": max(most - old for most, old in zip(during, before))}
    assert dials > 2 * MOST_EXTRA, f"too few dials to test the bound: {figures}"
    assert figures["extra"] <= MOST_EXTRA, f"from {before} to {during} descriptors"
    assert after == before, f"from {before} to {after} descriptors"
    return figures
