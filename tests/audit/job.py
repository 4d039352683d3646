"""Starts a workload, strikes it, and checks how its launchers exit."""

import os
import random
import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from audit import record
from audit.outages import Outages
from harness.process import send_signal


def stand_ins(trial, chance):
    """The settings that put a trial on stand-in machines, and on its few cores."""
    allowed = sorted(os.sched_getaffinity(0))
    cores = chance.sample(allowed, min(trial.cores, len(allowed)))
    prefix = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    return {"machines": trial.machines, "prefix": prefix}


def _now():
    return time.time_ns() // 1000


class Job:
    """A running workload, and the faults that can strike it."""

    def __init__(self, launcher, net, trial, seed, folder):
        self.launcher, self.net, self.random = launcher, net, random.Random(seed)
        self.folder, self.expel_after = folder, trial.expel_after
        words = [f"folder={folder}", f"seconds={trial.seconds}", f"seed={seed}"]
        program = (
            ["audit/cargo_workload", f"slot={trial.slot}"] if trial.slot else ["audit/workload"]
        )
        self.words = [*program, *words, f"rest={trial.rest}"]
        options = [
            "--expel-after",
            trial.expel_after,
            "--bind-to",
            "auto" if trial.cores else "none",
        ]
        if trial.kib:
            self.words.append(f"kib={trial.kib}")
        if trial.hold_limit:
            options += ["--hold-limit", trial.hold_limit]
            self.words.append(f"doze={trial.hold_limit * 1_500_000}")
        self.shape = {"ranks": trial.ranks, "options": options}
        if trial.loss:
            net.lose(trial.loss)
        if net:
            self.processes = net.start(launcher, *self.words, **self.shape)
        else:
            layout = stand_ins(trial, self.random)
            self.processes = [launcher.start(*self.words, **layout, **self.shape)]
        self.processes[0].wait_for("^ready$")
        headers = [record.read_header(folder / f"{r}.audit")[0] for r in range(trial.ranks)]
        self.pids = [header.pid for header in headers]
        self.machine_of = [rank * trial.machines // trial.ranks for rank in range(trial.ranks)]
        self.groups = {self.machine_of[h.rank]: os.getpgid(h.pid) for h in headers}
        self.living = set(range(trial.ranks))
        self.lost_hosts = set()
        self.outages = Outages(trial.expel_after * 10**6)
        self.outcasts, self.rivals, self.replacements = [], [], []  # whose exit status is checked
        # Until every rank has left the first barrier, a death would end the job.
        while not all(record.read_header(path)[1] > 7 for path in folder.iterdir()):
            time.sleep(0.01)

    def _some_ranks(self, count):
        return self.random.sample(sorted(self.living), count)

    def _ranks_on(self, machine):
        return [rank for rank, home in enumerate(self.machine_of) if home == machine]

    def _a_machine(self, for_good=False):
        machine = self.machine_of[self._some_ranks(1)[0]]
        if for_good:
            self.living -= set(self._ranks_on(machine))
            self.lost_hosts.add(machine)
            self.outages.losses.append((self._ranks_on(machine), _now()))
        return machine

    def _others(self, machine):
        return [host for host in self.net.hosts if host != machine]

    def _stop(self, pids, seconds):
        send_signal(pids, signal.SIGSTOP)
        time.sleep(seconds)
        send_signal(pids, signal.SIGCONT)

    def _cut(self, these, those, seconds, one_way=False):
        began = _now()
        self.net.cut(these, those, one_way)
        time.sleep(seconds)
        self.net.heal()
        few, many = sorted([these, those], key=len)
        if len(many) > 1:  # both of a cut pair keep their majority
            self.outages.cuts += [(self._ranks_on(machine), began, _now()) for machine in few]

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

    def oversleep(self):
        """A frozen machine wakes long after its expulsion, to what its sockets still hold."""
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        self._stop([-self.groups[machine]], self.expel_after + self.random.uniform(3, 7))

    def suspend(self):
        self._stop([-group for group in self.groups.values()], 6)

    def resets(self):
        for host in self.net.hosts:
            self.net.reset_connections(host, one_in=150)
        time.sleep(3)
        rules = "".join(self.net.nft(host, "list chain ip faults loss") for host in self.net.hosts)
        self.net.heal()
        assert re.search("packets [1-9]", rules), "no connection was reset"

    def crash(self):
        send_signal([-self.groups[self._a_machine(for_good=True)]], signal.SIGKILL)

    def flicker(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), 1.2, one_way=self.random.random() < 0.5)

    def _cut_repeatedly(self, machine, shortest, longest):
        """For 20 s, the machine is in touch only for gaps of 0.2 to 0.5 s."""
        end = time.monotonic() + 20
        while time.monotonic() < end:
            sides = self.random.sample([[machine], self._others(machine)], 2)
            seconds = self.random.uniform(shortest, longest)
            self._cut(*sides, seconds, one_way=self.random.random() < 0.5)
            time.sleep(self.random.uniform(0.2, 0.5))

    def flap(self):
        """These cuts are long enough for hurried dials, which replace streams in mid-frame."""
        machine = self._a_machine()
        before = self.net.tcp_counter(machine, "EstabResets")
        self._cut_repeatedly(machine, 1.6, 1.95)  # cutting and healing take time too
        after = self.net.tcp_counter(machine, "EstabResets")
        assert after > before, "no connection was replaced"

    def flutter(self):
        """These end before the hurry starts, or as it does, so dials race TCP's own retries."""
        self._cut_repeatedly(self._a_machine(), 0.5, 1.6)

    def isolate(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), self.random.uniform(3.5, 6))

    def mute(self):
        machine = self._a_machine()
        self._cut([machine], self._others(machine), self.random.uniform(3.5, 6), one_way=True)

    def deafen(self):
        machine = self._a_machine()
        self._cut(self._others(machine), [machine], self.random.uniform(3.5, 6), one_way=True)

    def strand(self):
        """A one-way cut that lasts beyond the end of the job."""
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        sides = self.random.sample([[machine], self._others(machine)], 2)
        self.net.cut(*sides, one_way=True)

    def exile(self):
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        self._cut(
            [machine],
            self._others(machine),
            self.expel_after + 4,
            one_way=self.random.random() < 0.5,
        )

    def split_pair(self):
        pair = self.random.sample(self.net.hosts, 2)
        self.lost_hosts.update(pair)
        self.rivals = pair
        self._cut(pair[:1], pair[1:], 17)

    def replace(self):
        """A host loses power and its files, and another starts the same command in its name."""
        machine = self._a_machine(for_good=True)
        self.net.isolate(machine)
        self.processes[machine].kill()
        # Otherwise the old kernel would still confirm the crash once the network heals.
        self.launcher.spawn(*self.net.prefix(machine), "ss", "--kill", "--tcp").wait()
        for rank in self._ranks_on(machine):
            (self.folder / f"{rank}.audit").unlink()
        time.sleep(1)
        self.net.heal()
        self.replacements.append(
            self.net.start_host(self.launcher, machine, *self.words, **self.shape)
        )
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
        if self.net:
            self._check_the_lost(timeout)

    def _check_the_lost(self, timeout):
        def ending(host):
            return self.processes[host].wait(timeout, check=False)

        for result in map(ending, self.outcasts):
            assert result.returncode == 1, f"an outcast must exit with 1: {result}"
        statuses = sorted(ending(host).returncode for host in self.rivals)
        assert statuses in ([], [0, 1]), f"just one of a cut pair must be expelled: {statuses}"
        for process in self.replacements:
            result = process.wait(timeout, check=False)
            assert result.returncode and "the job is already running" in result.stderr, str(result)
