"""Runs the workload on this host under random faults, and checks its history.

    PYTHONPATH=tests python3 -m history.run [--seconds 60] [--seed 1] [--network] [--keep FOLDER]
"""

import argparse
import dataclasses
import json
import os
import random
import sys
import tempfile
import time
from pathlib import Path

from harness.faults import Job, hosts_if
from harness.launcher import Launcher
from history.check import check
from history.timing import Fault, join_silences

EXPEL_AFTER = 8
# What the last line of a rank's record holds while it is at a point worth striking.
AIMS = [b'"bulk"', b'"bulk"', b'"is":"batch"', b'"is":"result"', b""]


class Nemesis:
    """Strikes at random, but leaves half the ranks and a majority of machines."""

    def __init__(self, job, folder, seed):
        self.job = job
        self.random = random.Random(seed)
        self.files = [os.open(folder / f"{rank}.jsonl", os.O_RDONLY) for rank in job.ranks]
        self.faults = []
        self.pending = []  # (when to wake, victim, fault)
        self.lost = set()
        self.lost_machines = set()

    def _last_line(self, rank):
        size = os.fstat(self.files[rank]).st_size
        return os.pread(self.files[rank], 300, max(0, size - 300)).rsplit(b"\n", 2)[-2]

    def _aim(self, ranks):
        """Prefers a rank that has only just reached a chosen kind of point."""
        aim = self.random.choice(AIMS)
        seen = {rank: self._last_line(rank) for rank in ranks}
        deadline = time.time() + 0.3
        while time.time() < deadline:
            self._wake_those_due()
            for rank in ranks:
                if aim in (line := self._last_line(rank)) and line != seen[rank]:
                    return rank
        return self.random.choice(ranks)

    def _choose(self, time_left):
        """Returns the kind of the next fault, and its length or None."""
        kinds = ["pause"] * 5
        if len(self.lost) < len(self.job.ranks) // 2:
            kinds += ["kill"] * 3
        away = len(self.lost_machines) + sum(fault.kind != "pause" for *_, fault in self.pending)
        spare = (len(self.job.groups) - 1) // 2 - away
        if spare > 0:
            kinds += ["freeze"] * 2 + ["crash"] * (spare > 1)
            if self.job.net and all(fault.kind != "isolate" for *_, fault in self.pending):
                kinds += ["isolate"] * 3
        kind = self.random.choice(kinds)
        lengths = [self.random.uniform(0.1, 1.9), *[self.random.uniform(3.5, 5.5)] * 2]
        if kind != "pause" and spare > 1 and time_left > EXPEL_AFTER:
            lengths.append(EXPEL_AFTER + 4)
        return kind, None if kind in ("kill", "crash") else self.random.choice(lengths)

    def _strike(self, time_left):
        kind, length = self._choose(time_left)
        # One fault at a time for each rank, or waking from one would end the other.
        busy = self.lost.union(*(fault.ranks for *_, fault in self.pending))
        paused = busy - self.lost
        free = [
            rank
            for rank in self.job.ranks
            if rank not in busy and paused.isdisjoint(self.job.ranks_struck(kind, rank))
        ]
        if not free:
            return
        victim = self._aim(free)
        fault = Fault(kind, self.job.ranks_struck(kind, victim), time.time())
        self.job.strike(kind, victim)
        self.faults.append(fault)
        if length:
            self.pending.append((fault.begin + length, victim, fault))
        earlier = fault.begin - join_silences(self.faults)[-1].begin
        if not length or earlier + length > EXPEL_AFTER - 1:
            self.lost.update(fault.ranks)
            if kind != "kill":
                self.lost_machines.add(self.job.machine_of[victim])

    def _wake_those_due(self):
        for entry in [entry for entry in self.pending if entry[0] < time.time()]:
            _, victim, fault = entry
            self.job.wake(fault.kind, victim)
            fault.end = time.time()
            self.pending.remove(entry)

    def run(self, seconds, gap):
        end = time.time() + seconds
        due = time.time() + gap
        while time.time() < end or self.pending:
            self._wake_those_due()
            if due < time.time() < end:
                self._strike(end - time.time())
                due = time.time() + self.random.expovariate(1 / gap)
            time.sleep(0.005)
        for file in self.files:
            os.close(file)


def run(launcher, folder, seconds=60, seed=1, ranks=20, machines=5, window="allocate", net=None):
    """Returns the Audit. Faults stop early enough for their effects to be read."""
    words = [f"folder={folder}", f"seconds={seconds}", f"seed={seed}", f"window={window}"]
    options = ["--expel-after", EXPEL_AFTER]
    shape = {"ranks": ranks, "machines": machines, "options": options, "net": net}
    job = Job(launcher, "history/workload", *words, **shape)
    nemesis = Nemesis(job, folder, seed)
    nemesis.run(seconds - 6, gap=2)
    faults = [dataclasses.asdict(fault) for fault in nemesis.faults]
    (folder / "faults.json").write_text(json.dumps({"expel_after": EXPEL_AFTER, "faults": faults}))
    (folder / "output.txt").write_text(job.wait(timeout=60, lost=nemesis.lost_machines))
    return check(folder)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in {"seconds": 60, "seed": 1, "ranks": 20, "machines": 5}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--window", default="allocate", choices=["allocate", "malloc", "dynamic"])
    parser.add_argument("--network", action="store_true", help="use namespaces, and cut them off")
    parser.add_argument("--keep", type=Path, help="a new folder in which to leave the records")
    parser.add_argument("--build")
    settings = vars(parser.parse_args())
    with (
        tempfile.TemporaryDirectory() as scratch,
        hosts_if(settings.pop("network"), settings["machines"]) as net,
        Launcher(settings.pop("build")) as launcher,
    ):
        folder = (settings.pop("keep") or Path(scratch)).resolve()
        folder.mkdir(exist_ok=True)
        audit = run(launcher, folder, net=net, **settings)
    print(audit)
    return 1 if audit.violations else 0


if __name__ == "__main__":
    sys.exit(main())
