"""Measures what one host's packet loss costs a job on four private hosts. Needs root.

usage: PYTHONPATH=tests python3 -m health.loss_cost WORKLOAD PERCENT...

WORKLOAD is `ensemble`, or the bytes that three ranks write to the lossy host in each epoch. The
loss begins after 2 s, and the timing 9 s later, when the host has been named.
"""

import csv
import re
import sys
import tempfile
import time
from pathlib import Path

from harness.launcher import Launcher
from harness.network import Network
from health.faults import lossy_link

HEALTHY = 2
SETTLE = 11
MEASURE = 5


def run(mpi, folder, percent, *command):
    with Network(4) as net:
        jobs = net.start(mpi, *command, ranks=4)
        time.sleep(HEALTHY)
        with lossy_link(net, 0, percent):
            time.sleep(SETTLE + MEASURE - HEALTHY)
            (folder / "stop").touch()
            return [job.wait(timeout=120).stdout for job in jobs]


def epochs_a_second(mpi, folder, percent, size):
    outputs = run(mpi, folder, percent, "health/work", folder / "stop", size, 0, "hot", SETTLE)
    return sum(int(re.search(r"did (\d+) epochs", each)[1]) for each in outputs) / MEASURE


def operations_a_second(mpi, folder, percent):
    options = ["--seconds", SETTLE + MEASURE, "--members", 100000, "--steps", 10, "--check", 0]
    run(mpi, folder, percent, mpi.build / "tests/mending/ensemble", *options, "--output", folder)
    rows = list(csv.DictReader((folder / "timeline.csv").read_text().splitlines()))
    return sum(float(row["operations_per_second"]) for row in rows[SETTLE:][:MEASURE]) / MEASURE


def rate(workload, percent):
    with Launcher() as mpi, tempfile.TemporaryDirectory() as folder:
        if workload == "ensemble":
            return operations_a_second(mpi, Path(folder), percent)
        return epochs_a_second(mpi, Path(folder), percent, workload)


if __name__ == "__main__":
    for each in sys.argv[2:]:
        print(f"{sys.argv[1]}, {each}% loss: {rate(sys.argv[1], each):.0f} a second", flush=True)
