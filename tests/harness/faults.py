"""A running job whose ranks have called announce_ready(), and the faults that can strike it."""

import re
import signal
import time

from harness.process import eventually, send_signal, state

PLACE = r"is process (\d+) in group (\d+) on \S+"
_STATE_AFTER = {signal.SIGKILL: "Z", signal.SIGSTOP: "T"}


def _settled_state(pid, wanted):
    """Polls fast, since some stops are meant to last for less than a millisecond."""
    deadline = time.monotonic() + 60
    while (found := state(pid)) not in (wanted, "Z") and time.monotonic() < deadline:
        time.sleep(0.0001)
    return found


def deliver(number, targets, members=()):
    """Kills, stops or resumes processes all at once, and waits for the effect. A negative target is
    a group, of which the leader and any `members` are watched. Returns the processes that were
    missed: those that had ended, or were to be resumed and had not been stopped."""
    watched = {abs(target) for target in targets} | set(members)
    if number == signal.SIGCONT:
        hit = {pid for pid in watched if state(pid) == "T"}
    else:
        hit = {pid for pid in watched if state(pid) != "Z"}
    send_signal(targets, number)
    if wanted := _STATE_AFTER.get(number):
        hit = {pid for pid in hit if _settled_state(pid, wanted) == wanted}
    return sorted(watched - hit)


class Job:
    """On stand-in machines, or with `net` on one host for each machine. The settings are those of
    Launcher.start."""

    def __init__(self, launcher, program, *words, ranks, machines, net=None, **settings):
        self.net = net
        self.ranks = range(ranks)
        if net:
            self.processes = net.start(launcher, program, *words, ranks=ranks, **settings)
        else:
            shape = {"ranks": ranks, "machines": machines}
            self.processes = [launcher.start(program, *words, **shape, **settings)]
        places = self.await_lines(PLACE, self.ranks)
        self.pids = [int(place[2]) for place in places]
        self.groups = list(dict.fromkeys(int(place[3]) for place in places))
        self.machine_of = [self.groups.index(int(place[3])) for place in places]

    @property
    def output(self):
        return "".join(process.output for process in self.processes)

    def await_lines(self, pattern, ranks):
        """Returns a match for each of the ranks, once all have printed "rank N PATTERN"."""

        def matches():
            running = all(process.running() for process in self.processes)
            lines = re.finditer(rf"^rank (\d+) {pattern}\n", self.output, re.MULTILINE)
            found = {int(line[1]): line for line in lines}
            complete = found.keys() >= set(ranks)
            assert complete or running, f"it ended before all said {pattern!r}: {self.output}"
            return complete and [found[rank] for rank in ranks]

        return eventually(matches, timeout=120, story=lambda: f"({pattern!r}): {self.output}")

    def ranks_on(self, machine):
        return [rank for rank in self.ranks if self.machine_of[rank] == machine]

    def ranks_struck(self, kind, victim):
        return [victim] if kind in ("kill", "pause") else self.ranks_on(self.machine_of[victim])

    def signal(self, number, targets, members=()):
        missed = deliver(number, targets, members)
        assert not missed, f"{number.name} missed the processes {missed}: {self.output[-6000:]}"

    def _signal_victims(self, number, kind, victims):
        pids = [self.pids[victim] for victim in victims]
        groups = [-self.groups[self.machine_of[victim]] for victim in victims]
        self.signal(number, pids if kind in ("kill", "pause") else groups, members=pids)

    def strike(self, kind, *victims):
        """Kills or pauses ranks, or crashes or freezes their machines, in this order. Returns once
        all have died or stopped."""
        fatal = kind in ("kill", "crash")
        self._signal_victims(signal.SIGKILL if fatal else signal.SIGSTOP, kind, victims)

    def wake(self, kind, *victims):
        self._signal_victims(signal.SIGCONT, kind, victims)

    def wait(self, timeout, lost=()):
        """Returns the output. Every launcher must succeed, but for the hosts in `lost`."""
        for host, process in enumerate(self.processes):
            if not (self.net and host in lost):
                process.wait(timeout)
        return self.output
