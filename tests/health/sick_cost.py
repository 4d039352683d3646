"""Measures what one sick machine costs the example ensemble, on five private hosts. Needs root.

usage: PYTHONPATH=tests python3 -m health.sick_cost ordinary|queue FAULT...

Two groups of four ranks have fixed work, and one host is spare. Each FAULT, a key of `faults_of`,
gets a run of its own. It begins after 3 s and lasts to the end. The last core is kept for other
work.
"""

import contextlib
import json
import os
import re
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from harness.launcher import Launcher
from harness.network import Network
from harness.process import Process
from health import faults

HOSTS = {"ordinary": 1, "queue": 3}
MODEL = ["--members", 8, "--steps", 3000, "--checkpoint-every", "2s", "--check", 0]
HEALTHY_SECONDS = 3
*JOB_CORES, OTHER_CORE = sorted(os.sched_getaffinity(0))

Fault = contextlib.AbstractContextManager[None]


class Hosts(Network):
    def prefix(self, host: int) -> list[str]:
        """`ip netns exec` would hide the control groups."""
        return ["nsenter", f"--net=/run/netns/{self.namespace(host)}"]


def faults_of(
    mpi: Launcher, net: Network, host: int, cable: faults.LongCable | None, job: Process
) -> dict[str, Callable[[], Fault]]:
    ranks = (pid for pid in job.pids() if Path(f"/proc/{pid}/comm").read_text() == "ensemble\n")
    group = os.getpgid(next(ranks))

    def crash() -> Fault:
        os.killpg(group, signal.SIGKILL)
        return contextlib.nullcontext()

    def other_work() -> Fault:
        faults.bind(group, [OTHER_CORE])
        return faults.other_work(mpi, OTHER_CORE)

    return {
        "none": contextlib.nullcontext,
        "crash": crash,
        "crash_0ms": crash,  # on the cable that the delays use
        "5mbit": lambda: faults.thin_link(net, host),
        "100ms": lambda: cable.delay(100),
        "800ms": lambda: cable.delay(800),
        "loss": lambda: faults.lossy_link(net, host),
        "stops": lambda: faults.stops(group),
        "quota": lambda: faults.quota(group),
        "other_work": other_work,
    }


def run(mpi: Launcher, net: Network, folder: Path, host: int, fault: str) -> str:
    # That cable is slow even without a delay.
    cable = faults.LongCable(mpi, net, host, folder) if fault.endswith("ms") else None
    command = [mpi.build / "tests/mending/ensemble", *MODEL, "--output", folder]
    net.hostfile.write_text("".join(f"{address} slots=2\n" for address in net.addresses))
    began = time.time()
    jobs = net.start(mpi, *command, ranks=8, options=["--spare-machines", 1])
    time.sleep(HEALTHY_SECONDS)
    struck = time.time()
    with faults_of(mpi, net, host, cable, jobs[host])[fault]():
        jobs[0].wait(timeout=120)
        seconds = time.time() - began
    summary = json.loads((folder / "summary.json").read_text())
    news = [
        f"{each['event']} {each['host']} {each.get('cause', '')} after {each['time'] - struck:.1f}"
        for each in map(json.loads, jobs[0].events.read_text().splitlines())
        if each["event"].startswith("machine_")
    ]
    resumed = [
        round(summary["start_time"] + float(at) - struck, 1)
        for at in re.findall(r"([\d.]+) s  rank \d+: member \d+ resumes", jobs[0].output)
    ]
    return (
        f"{seconds:.1f} s, answer {summary['answer']}, lost {summary['lost_ranks']}, "
        f"resumed after {resumed}, {news}"
    )


if __name__ == "__main__":
    os.sched_setaffinity(0, JOB_CORES)
    for name in sys.argv[2:]:
        with tempfile.TemporaryDirectory() as scratch, Hosts(5) as hosts, Launcher() as launcher:
            outcome = run(launcher, hosts, Path(scratch), HOSTS[sys.argv[1]], name)
        print(f"{sys.argv[1]}, {name}: {outcome}", flush=True)
