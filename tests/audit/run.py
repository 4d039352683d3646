"""Runs the workload through seeded faults on one host, and judges it: python3 -m audit.run."""

import argparse
import contextlib
import os
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from audit import check, record
from harness.launcher import Launcher
from harness.network import Network
from harness.process import send_signal


@dataclass
class Trial:
    ranks: int
    machines: int
    seconds: float
    faults: str  # methods of Job, in order; those joined by + overlap
    hosts: bool = False  # a network namespace for each machine
    expel_after: int = 30
    longest: float = 5.0
    gentle: bool = False
    rest: int = 0  # microseconds between epochs
    hold_limit: int = 0  # if set, some holders sleep for longer


TRIALS = {
    "gentle": Trial(9, 3, 12, "jostle blink blink flicker flicker", hosts=True, gentle=True),
    "massacre": Trial(16, 1, 3, "massacre"),
    "massacre-spread": Trial(16, 2, 3, "massacre"),
    "jostles": Trial(6, 1, 11, "jostle jostle jostle", gentle=True),
    "pauses": Trial(8, 1, 19, "pause pause pause"),
    "pauses-spread": Trial(9, 3, 21, "pause freeze pause kill"),
    "sleepers": Trial(6, 2, 8, "", longest=15, hold_limit=1),
    "machines": Trial(15, 5, 16, "kill crash pause silence", expel_after=5),
    "cuts": Trial(9, 3, 27, "isolate deafen mute kill isolate", hosts=True),
    "expulsions": Trial(10, 5, 21, "replace exile", hosts=True, expel_after=5),
    "pair": Trial(8, 4, 20, "split_pair", hosts=True, expel_after=5, longest=10),
    "wide": Trial(96, 32, 36, "pause crash replace mute exile", True, 8, rest=3000),
    # Each bound runs from its own fault, so a wait may span two of these.
    "storm": Trial(
        12, 4, 22, "mute+pause+jostle freeze+deafen+kill isolate+pause+kill", True, longest=10
    ),
}


class Job:
    """A running workload, and the faults that can strike it."""

    def __init__(self, launcher, net, trial, seed, folder):
        self.launcher, self.net, self.random = launcher, net, random.Random(seed)
        self.folder, self.expel_after = folder, trial.expel_after
        words = [f"folder={folder}", f"seconds={trial.seconds}", f"seed={seed}"]
        self.words = ["audit/workload", *words, f"rest={trial.rest}"]
        options = ["--expel-after", trial.expel_after, "--bind-to", "none"]
        if trial.hold_limit:
            options += ["--hold-limit", trial.hold_limit]
            self.words.append(f"doze={trial.hold_limit * 1_500_000}")
        self.shape = {"ranks": trial.ranks, "options": options}
        if net:
            self.processes = net.start(launcher, *self.words, **self.shape)
        else:
            self.processes = [launcher.start(*self.words, machines=trial.machines, **self.shape)]
        self.processes[0].wait_for("^ready$")
        headers = [record.read_header(folder / f"{r}.audit")[0] for r in range(trial.ranks)]
        self.pids = [header.pid for header in headers]
        self.machine_of = [rank * trial.machines // trial.ranks for rank in range(trial.ranks)]
        self.groups = {self.machine_of[h.rank]: os.getpgid(h.pid) for h in headers}
        self.living = set(range(trial.ranks))
        self.lost_hosts = set()
        # Until every rank has left the first barrier, a death would end the job.
        while not all(record.read_header(path)[1] > 7 for path in folder.iterdir()):
            time.sleep(0.01)

    def _some_ranks(self, count):
        return self.random.sample(sorted(self.living), count)

    def _a_machine(self, for_good=False):
        machine = self.machine_of[self._some_ranks(1)[0]]
        if for_good:
            self.living -= {rank for rank in self.living if self.machine_of[rank] == machine}
            self.lost_hosts.add(machine)
        return machine

    def _others(self, machine):
        return [host for host in self.net.hosts if host != machine]

    def _stop(self, pids, seconds):
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(pids, signal.SIGCONT)

    def _cut(self, these, those, seconds, one_way=False):
        self.net.cut(these, those, one_way)
        time.sleep(seconds)
        self.net.heal()

    def kill(self):
        (rank,) = self._some_ranks(1)
        self.living.remove(rank)
        send_signal([self.pids[rank]], signal.SIGKILL)

    def massacre(self):
        while len(self.living) > 3:
            time.sleep(self.random.uniform(0, 0.2))
            self.kill()

    def pause(self):
        self._stop([self.pids[rank] for rank in self._some_ranks(3)], self.random.uniform(3.5, 6))

    def jostle(self):
        for _ in range(100):
            self._stop(
                [self.pids[rank] for rank in self._some_ranks(3)], self.random.uniform(0, 0.06)
            )

    def blink(self):
        self._stop([-self.groups[self._a_machine()]], 1.5)

    def freeze(self):
        self._stop([-self.groups[self._a_machine()]], self.random.uniform(3.5, 6))

    def silence(self):
        self._stop([-self.groups[self._a_machine(for_good=True)]], 8)

    def crash(self):
        send_signal([-self.groups[self._a_machine(for_good=True)]], signal.SIGKILL)

    def flicker(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), 1.2, one_way=self.random.random() < 0.5)

    def isolate(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), self.random.uniform(3.5, 6))

    def mute(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), self.random.uniform(3.5, 6), one_way=True)

    def deafen(self):
        machine = self._a_machine()
        self._cut(self._others(machine), [machine], self.random.uniform(3.5, 6), one_way=True)

    def exile(self):
        machine = self._a_machine(for_good=True)
        self._cut(
            [machine],
            self._others(machine),
            self.expel_after + 4,
            one_way=self.random.random() < 0.5,
        )

    def split_pair(self):
        pair = self.random.sample(self.net.hosts, 2)
        self.lost_hosts.update(pair)
        self._cut(pair[:1], pair[1:], 17)

    def replace(self):
        """A host loses power and its files, and another starts the same command in its name."""
        machine = self._a_machine(for_good=True)
        self.net.isolate(machine)
        self.processes[machine].kill()
        # Otherwise the old kernel would still confirm the crash once the network heals.
        self.launcher.spawn(*self.net.prefix(machine), "ss", "--kill", "--tcp").wait()
        for rank, home in enumerate(self.machine_of):
            if home == machine:
                (self.folder / f"{rank}.audit").unlink()
        time.sleep(1)
        self.net.heal()
        self.net.start_host(self.launcher, machine, *self.words, **self.shape)
        time.sleep(6)

    def strike(self, faults):
        with ThreadPoolExecutor() as pool:
            started = []
            for fault in faults:
                time.sleep(self.random.uniform(0, 2) if started else 0)
                started.append(pool.submit(getattr(self, fault)))
            for future in started:
                future.result()

    def wait(self, timeout):
        for host, process in enumerate(self.processes):
            if not (self.net and host in self.lost_hosts):
                process.wait(timeout)


def run(launcher, trial, seed, folder):
    """Leaves the records in `folder`, and checks that the job exits 0."""
    with Network(trial.machines) if trial.hosts else contextlib.nullcontext() as net:
        job = Job(launcher, net, trial, seed, folder)
        try:
            for fault in trial.faults.split():
                time.sleep(job.random.uniform(0.4, 0.8))
                job.strike(fault.split("+"))
            job.wait(trial.seconds + 40)
        finally:
            (folder / "output").write_text("".join(process.output for process in job.processes))


def attempt(name, seed):
    trial, folder = TRIALS[name], Path(tempfile.mkdtemp(prefix=f"audit-{name}-{seed}-"))
    try:
        with Launcher() as launcher:
            run(launcher, trial, seed, folder)
        passed, text = check.judge(folder, trial.longest, trial.gentle)
    except AssertionError as error:
        passed, text = False, f"{str(error)[-3000:]}\nFAIL"
    if passed:
        shutil.rmtree(folder)
    return passed, f"== {name}, seed {seed}: {text}" + ("" if passed else f", kept in {folder}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: {' '.join(TRIALS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seeds", type=int, default=1, help="how many, counting from --seed")
    parser.add_argument("--jobs", type=int, default=2, help="trials at a time")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds)
    work = [(name, seed) for seed in seeds for name in options.names or TRIALS]
    failures = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for passed, text in pool.map(attempt, *zip(*work)):
            print(text, flush=True)
            failures += not passed
    print(f"{len(work) - failures} of {len(work)} trials passed")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
