"""A running job whose ranks have called announce_ready(), and the faults that can strike it."""

import contextlib
import os
import re
import signal
import time

from harness.network import Network
from harness.process import send_signal

PLACE = re.compile(r"^rank (\d+) is process (\d+) in group (\d+) on (\S+)$", re.MULTILINE)


class Job:
    """On stand-in machines, or with `net` on one host for each machine."""

    def __init__(self, launcher, program, *words, ranks, machines, options=(), net=None, prefix=()):
        self.net = net
        self.ranks = range(ranks)
        if net:
            self.processes = net.start(launcher, program, *words, ranks=ranks, options=options)
        else:
            shape = {"ranks": ranks, "machines": machines, "options": options, "prefix": prefix}
            self.processes = [launcher.start(program, *words, **shape)]
        self.processes[0].wait_for("^ready$", timeout=120)
        deadline = time.monotonic() + 30
        while len(places := PLACE.findall(self.output)) < ranks:
            assert time.monotonic() < deadline, f"not every rank said where it is: {self.output}"
            time.sleep(0.01)
        places.sort(key=lambda place: int(place[0]))
        self.pids = [int(place[1]) for place in places]
        self.groups = list(dict.fromkeys(int(place[2]) for place in places))
        self.machine_of = [self.groups.index(int(place[2])) for place in places]

    @property
    def output(self):
        return "".join(process.output for process in self.processes)

    def ranks_on(self, machine):
        return [rank for rank in self.ranks if self.machine_of[rank] == machine]

    def ranks_struck(self, kind, victim):
        return [victim] if kind in ("kill", "pause") else self.ranks_on(self.machine_of[victim])

    def _signal(self, kind, victim, number):
        if kind in ("kill", "pause"):
            send_signal([self.pids[victim]], number)
        else:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.groups[self.machine_of[victim]], number)

    def strike(self, kind, victim):
        """Kills or pauses a rank, or crashes, freezes or isolates its machine."""
        if kind == "isolate":
            self.net.isolate(self.machine_of[victim])
        else:
            fatal = kind in ("kill", "crash")
            self._signal(kind, victim, signal.SIGKILL if fatal else signal.SIGSTOP)

    def wake(self, kind, victim):
        if kind == "isolate":
            self.net.heal()
        else:
            self._signal(kind, victim, signal.SIGCONT)

    def wait(self, timeout, lost=()):
        """Returns the output. Every launcher must succeed, but for the hosts in `lost`."""
        for host, process in enumerate(self.processes):
            if not (self.net and host in lost):
                process.wait(timeout)
        return self.output


def hosts_if(wanted, count):
    """A context manager for Job's `net`."""
    return Network(count) if wanted else contextlib.nullcontext()
