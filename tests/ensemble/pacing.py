"""Keeps work in the queues until the faults have struck.

A member takes milliseconds, so one group could draw them all while the other is still on its way to
the step at which it is to die.
"""

import contextlib
import re
import signal
from pathlib import Path

from harness.process import eventually, send_signal, state


def has_struck(fault, output):
    """Whether the ensemble has carried out this script, on any rank that it names."""
    action, ranks, place = fault.split(":")[:3]
    first, _, last = ranks.partition("-")
    struck = re.findall(rf"fault: {action} at rank (\d+), {place}$", output, re.MULTILINE)
    return any(int(first) <= int(rank) <= int(last or first) for rank in struck)


class Leash:
    """Each captain stops with its fourth ticket until it is released. Faults must come earlier."""

    @staticmethod
    def option(ranks):
        return ["--fault", f"pause:0-{ranks - 1}:drawn:4:600"]

    def __init__(self, jobs):
        self._jobs = jobs
        self._released = set()

    def held(self):
        output = "".join(job.output for job in self._jobs)
        return set(re.findall(r"fault: pause at rank (\d+), drawn", output)) - self._released

    def release(self):
        for rank in self.held():
            for pid in (pid for job in self._jobs for pid in job.pids() if state(pid) == "T"):
                with contextlib.suppress(OSError):
                    environment = Path(f"/proc/{pid}/environ").read_bytes().split(b"\0")
                    if f"TIDELOCK_RANK={rank}".encode() in environment:
                        send_signal([pid], signal.SIGCONT)
                        self._released.add(rank)

    def release_when(self, condition):
        """Returns once the jobs have ended."""

        def have_ended():
            if condition():
                self.release()
            return not any(job.running() for job in self._jobs)

        eventually(have_ended, story=lambda: [job.output for job in self._jobs])
