"""Starts a workload, strikes it, and checks how its launchers exit."""

import mmap
import os
import random
import re
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from audit import faults as fault_list
from audit import record
from audit.nemesis import Nemesis
from audit.weather import SHORTCUTS, Weather
from harness.faults import deliver
from harness.process import eventually

LEAST_REST = 1  # seconds of work after the last fault
# An ordinary user with little of anything.
HUMBLE = (
    "prlimit --nofile=256 --as=4000000000 --fsize=1000000000 --memlock=0 --stack=1048576 --core=0"
    " setpriv --reuid=65534 --regid=65534 --clear-groups --no-new-privs"
)


def stand_ins(trial, chance):
    """The settings that put a trial on stand-in machines, and on its few cores."""
    allowed = sorted(os.sched_getaffinity(0))
    cores = chance.sample(allowed, min(trial.cores, len(allowed)))
    prefix = ["taskset", "-c", ",".join(map(str, cores))] if cores else []
    return {"machines": trial.machines, "prefix": prefix}


class Job:
    """A running workload, and the faults that can strike it. It works until wait() is called.

    `missed` lists the faults that had no effect. Only a trial whose faults overlap unaimed, or
    whose ranks strike themselves, may have any."""

    def __init__(self, launcher, net, trial, seed, folder):
        self.launcher, self.net, self.random = launcher, net, random.Random(seed)
        self.folder, self.expel_after, self.aimed = folder, trial.expel_after, trial.aimed
        self.seconds = trial.seconds
        self.unfinished = folder / "unfinished"
        self.unfinished.touch()
        words = [f"folder={folder}", f"seconds={trial.seconds}", f"seed={seed}"]
        program = f"audit/{trial.words.format(folder=folder)}".split()
        self.words = [*program, *words, f"rest={trial.rest}", f"while={self.unfinished}"]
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
        self.weather = Weather(net) if trial.hot else None
        if net:
            self.processes = net.start(launcher, *self.words, **self.shape)
        else:
            layout = stand_ins(trial, self.random)
            if trial.humble:
                folder.chmod(0o777)
                layout["prefix"] += HUMBLE.split()
            self.processes = [launcher.start(*self.words, **layout, **self.shape)]
        self.processes[0].wait_for("^ready$")
        headers = [record.read_header(folder / f"{r}.audit")[0] for r in range(trial.ranks)]
        self.pids = [header.pid for header in headers]
        self.machine_of = [rank * trial.machines // trial.ranks for rank in range(trial.ranks)]
        self.groups = {self.machine_of[h.rank]: os.getpgid(h.pid) for h in headers}
        self.living = set(range(trial.ranks))
        self.lost_hosts, self.stopped = set(), set()
        (folder / fault_list.FILE).touch()
        self.outcasts, self.rivals, self.replacements = [], [], []  # whose exit status is checked
        self.missed, self._begun, self._signalling = [], threading.Event(), threading.Lock()
        # Every record has an entry, by which a fault can be aimed.
        eventually(lambda: all(record.read_header(path)[1] > 7 for path in folder.glob("*.audit")))

    def _some_ranks(self, count, whole_machine=False):
        if not self.aimed:
            return self.random.sample(sorted(self.living), count)
        # They are listed afresh, since another fault may have struck during the wait.
        first = self.aim(self._undisturbed(whole_machine))
        return sorted(self._undisturbed(whole_machine), key=lambda rank: rank != first)[:count]

    def _undisturbed(self, whole_machine):
        """Shuffled. Waking from one stop would end another, and make the list of faults untrue."""
        stopped = set(self.stopped)
        ranks = [
            rank
            for rank, machine in enumerate(self.machine_of)
            if rank in self.living
            and stopped.isdisjoint([self.pids[rank], -self.groups[machine]])
            and (
                not whole_machine
                or stopped.isdisjoint(self.pids[r] for r in self.ranks_on(machine))
            )
        ]
        return self.random.sample(ranks, len(ranks))

    def aim(self, ranks):
        """Prefers a rank that has only just reached a phase: its first entry's first word % 4."""
        wanted, phases = self.random.choice([0, 0, 1, 2, 3]), {}
        for rank in ranks:
            with open(self.folder / f"{rank}.audit", "rb") as file:
                start = mmap.mmap(file.fileno(), 72, access=mmap.ACCESS_READ)
            phases[rank] = memoryview(start)[64:].cast("Q")
        seen = {rank: phase[0] for rank, phase in phases.items()}
        deadline = time.monotonic() + 0.3
        while time.monotonic() < deadline:
            for rank, phase in phases.items():
                if phase[0] % 4 == wanted and phase[0] != seen[rank]:
                    return rank
        return None

    def ranks_on(self, machine):
        return [rank for rank, home in enumerate(self.machine_of) if home == machine]

    def _a_machine(self, for_good=False):
        machine = self.machine_of[self._some_ranks(1, whole_machine=True)[0]]
        if for_good:
            self.write_off(machine)
        return machine

    def write_off(self, machine):
        self.living -= set(self.ranks_on(machine))
        self.lost_hosts.add(machine)

    def others(self, machine):
        return [host for host in self.net.hosts if host != machine]

    def _log(self, pids, began, seconds, *cut):
        machines = {-group: machine for machine, group in self.groups.items()}
        for pid in pids:
            victim = ("machine", machines[pid]) if pid < 0 else ("rank", self.pids.index(pid))
            fault_list.append(self.folder, began, seconds, *victim, *cut)

    def signal(self, number, pids):
        with self._signalling:  # or another fault could undo this one before it is seen
            self.missed += [(number.name, pid) for pid in deliver(number, pids)]
        if number != signal.SIGCONT:
            self._begun.set()

    def end(self, pid):
        self._log([pid], time.time(), "killed")
        self.signal(signal.SIGKILL, [pid])

    def stop(self, pids, seconds):
        began = time.time()
        self.stopped.update(pids)
        self.signal(signal.SIGSTOP, pids)
        time.sleep(seconds)
        self.signal(signal.SIGCONT, pids)
        self._log(pids, began, time.time() - began)
        self.stopped.difference_update(pids)

    def cut(self, these, those, seconds, one_way=False):
        began = time.time()
        self.net.cut(these, those, one_way)
        self._begun.set()
        end = time.monotonic() + seconds
        time.sleep(seconds / 2)
        if not self.net.has_dropped(those):
            self.missed.append(("cut", these, those))
        time.sleep(max(0, end - time.monotonic()))
        self.net.heal()
        few, many = sorted([these, those], key=len)
        kind = "cut" if len(many) > 1 else "pair"
        self._log([-self.groups[host] for host in few], began, time.time() - began, kind)

    def roam(self):
        """It stops early enough for the effects to be read."""
        Nemesis(self).run(self.seconds - 6)

    def kill(self):
        (rank,) = self._some_ranks(1)
        self.living.discard(rank)
        self.end(self.pids[rank])

    def massacre(self):
        while len(self.living) > 3:
            time.sleep(self.random.uniform(0, 0.2))
            self.kill()

    def pause(self):
        self.stop([self.pids[rank] for rank in self._some_ranks(3)], self.random.uniform(3.5, 6))

    def nap(self):
        self.stop([self.pids[rank] for rank in self._some_ranks(1)], self.random.uniform(0.1, 1.9))

    def doze(self):
        """Half of the ranks stop at once, so that some are caught in the middle of a store."""
        ranks = self._some_ranks(len(self.living) // 2)
        self.stop([self.pids[rank] for rank in ranks], self.random.uniform(3.5, 4.5))

    def jostle(self):
        for _ in range(100):
            self.stop(
                [self.pids[rank] for rank in self._some_ranks(3)], self.random.uniform(0, 0.06)
            )

    def blink(self):
        self.stop([-self.groups[self._a_machine()]], 1.5)

    def freeze(self):
        self.stop([-self.groups[self._a_machine()]], self.random.uniform(3.5, 6))

    def silence(self):
        self.stop([-self.groups[self._a_machine(for_good=True)]], 8)

    def oversleep(self):
        """A frozen machine wakes long after its expulsion, to what its sockets still hold."""
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        self.stop([-self.groups[machine]], self.expel_after + self.random.uniform(3, 7))

    def suspend(self):
        self.stop([-group for group in self.groups.values()], 6)

    def resets(self):
        self.lasting_resets()
        self.net.end_loss()

    def lasting_resets(self):
        """At a switch, where healing a cut does not end them, they go on until the job ends."""
        for host in self.net.hosts:
            self.net.reset_connections(host, one_in=150)
        time.sleep(3)
        rules = "".join(self.net.nft(host, "list chain ip faults loss") for host in self.net.hosts)
        assert re.search("packets [1-9]", rules), "no connection was reset"

    def crash(self):
        self.end(-self.groups[self._a_machine(for_good=True)])

    def flicker(self):
        machine = self._a_machine()
        self.cut([machine], self.others(machine), 1.2, one_way=self.random.random() < 0.5)

    def _cut_repeatedly(self, machine, shortest, longest):
        """For 20 s, the machine is in touch only for gaps of 0.2 to 0.5 s."""
        end = time.monotonic() + 20
        while time.monotonic() < end:
            sides = self.random.sample([[machine], self.others(machine)], 2)
            seconds = self.random.uniform(shortest, longest)
            self.cut(*sides, seconds, one_way=self.random.random() < 0.5)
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
        self.cut([machine], self.others(machine), self.random.uniform(3.5, 6))

    def mute(self):
        machine = self._a_machine()
        self.cut([machine], self.others(machine), self.random.uniform(3.5, 6), one_way=True)

    def deafen(self):
        machine = self._a_machine()
        self.cut(self.others(machine), [machine], self.random.uniform(3.5, 6), one_way=True)

    def strand(self):
        """A one-way cut that lasts beyond the end of the job."""
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        sides = self.random.sample([[machine], self.others(machine)], 2)
        self._log([-self.groups[machine]], time.time(), "silent", "cut")
        self.net.cut(*sides, one_way=True)

    def exile(self):
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        self.cut(
            [machine],
            self.others(machine),
            self.expel_after + 4,
            one_way=self.random.random() < 0.5,
        )

    def split_pair(self):
        pair = self.random.sample(self.net.hosts, 2)
        self.lost_hosts.update(pair)
        self.rivals = pair
        self.cut(pair[:1], pair[1:], 17)

    def echo(self):
        """From now on, some datagrams come twice, or late."""
        self.weather.start_echo(self.launcher)

    def drizzle(self):
        """From now on, so few are lost that the senders keep trying."""
        self._lose_shortcuts(self.net.hosts, one_in=3000)

    def downpour(self):
        self._lose_shortcuts(self.net.hosts, one_in=10)
        time.sleep(2)
        self.drizzle()

    def firewall(self):
        """One machine gets no short frames, for longer than any bound."""
        self._lose_shortcuts([self._a_machine()], one_in=1)
        time.sleep(6)
        self.drizzle()

    def _lose_shortcuts(self, hosts, one_in):
        self.weather.drop("datagrams", hosts, f"{SHORTCUTS} numgen random mod {one_in} == 0")

    def _cut_protocol(self, protocol, machine, others, seconds):
        began, addresses = time.time(), self.net.addresses
        theirs = ", ".join(addresses[host] for host in others)
        match = f"meta l4proto {protocol} ip saddr"
        self.weather.drop("streams", [machine], f"{match} {{ {theirs} }}")
        self.weather.drop("streams", others, f"{match} {addresses[machine]}")
        time.sleep(seconds)
        self.weather.drop("streams", [machine, *others])
        struck = [machine, *others] if len(others) == 1 else [machine]
        self._log([-self.groups[host] for host in struck], began, time.time() - began, "half")

    def _isolate_protocol(self, protocol, seconds):
        machine = self._a_machine()
        self._cut_protocol(protocol, machine, self.others(machine), seconds)

    def flicker_tcp(self):
        self._isolate_protocol("tcp", 1.2)

    def flicker_udp(self):
        self._isolate_protocol("udp", 1.2)

    def isolate_udp(self):
        """Heartbeats too, while the streams go on."""
        self._isolate_protocol("udp", self.random.uniform(3.5, 6))

    def split_tcp(self):
        """A pair has only datagrams, until after each may have given up on the other."""
        one, other = self.random.sample(sorted(set(self.net.hosts) - self.lost_hosts), 2)
        self._cut_protocol("tcp", one, [other], self.random.uniform(11, 13))

    def exile_tcp(self):
        """Its heartbeats go on, but its streams are stuck until it is expelled."""
        machine = self._a_machine(for_good=True)
        self.outcasts.append(machine)
        self._cut_protocol("tcp", machine, self.others(machine), self.expel_after + 14)

    def replace(self):
        """A host loses power and its files, and another starts the same command in its name."""
        machine = self._a_machine(for_good=True)
        self._log([-self.groups[machine]], time.time(), "silent")
        self.net.isolate(machine)
        self.processes[machine].kill()
        # Otherwise the old kernel would still confirm the crash once the network heals.
        self.launcher.spawn(*self.net.prefix(machine), "ss", "--kill", "--tcp").wait()
        for rank in self.ranks_on(machine):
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
                if started and self.aimed:  # two that aim at once could choose the same rank
                    eventually(lambda: self._begun.is_set() or started[-1].done())
                time.sleep(self.random.uniform(0, 2) if started else 0)
                self._begun.clear()
                started.append(pool.submit(getattr(self, fault)))
            for future in started:
                future.result()

    def wait(self, timeout):
        time.sleep(LEAST_REST)
        self.unfinished.unlink()
        for host, process in enumerate(self.processes):
            if not (self.net and host in self.lost_hosts):
                process.wait(timeout)
        if self.net:
            self._check_the_lost(timeout)
        if self.weather:
            taken = self.weather.shortcuts_taken()
            assert taken > 1000, f"only {taken} short frames went as datagrams"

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
