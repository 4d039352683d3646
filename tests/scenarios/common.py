"""What the scenarios' drivers share. Each driver asserts its outcome, and returns its figures."""

import os
import re
import shutil
import tempfile
import time
import weakref
from pathlib import Path

from harness.faults import Job
from harness.process import eventually
from launch.support import Tool

PROGRAM = "scenarios/scenario"
QUICK_EXPULSION = ["--expel-after", 5]


class Scenario(Job):
    """A job that outlasts its faults: one that has `seconds` goes on until finish() is called."""

    def __init__(self, launcher, name, settings, **shape):
        folder = Path(tempfile.mkdtemp(prefix="scenario-"))
        weakref.finalize(launcher, shutil.rmtree, folder, ignore_errors=True)
        self._tool = Tool(launcher)
        self._env = {"TIDELOCK_RUN_DIR": str(folder)}  # so that the tool finds no other job
        self._unfinished = folder / "unfinished"
        self._unfinished.touch()
        settings = {**settings, "while": self._unfinished}
        self.words = [PROGRAM, name, *(f"{key}={value}" for key, value in settings.items())]
        super().__init__(launcher, *self.words, **shape, env=self._env)

    def await_work(self, ranks=None):
        """Waits until these ranks, or all, have called announce_work()."""
        self.await_lines("is at work", ranks or self.ranks)

    def _waiters(self, target):
        where = {"prefix": self.net.prefix(0) if self.net else (), "env": self._env}
        locks = self._tool.json("status", "--interval", 0, **where)["locks"]
        return {
            user["rank"] for lock in locks if lock["target"] == target for user in lock["waiters"]
        }

    def await_waiters(self, target, ranks):
        """Waits until the target has queued a lock request of each of the ranks."""

        def absent():
            return sorted(set(ranks) - self._waiters(target))

        eventually(lambda: not absent(), story=lambda: f"(not queued: {absent()}) {self.output}")

    def cut(self, these, those, **how):
        """Returns when the cut began, once it has cost a packet."""
        self.net.cut(these, those, **how)
        began = time.monotonic()
        eventually(lambda: self.net.has_dropped(those), story=lambda: "(the cut lost no packet)")
        return began

    def isolate(self, hosts, **how):
        return self.cut(hosts, [host for host in self.net.hosts if host not in hosts], **how)

    def finish(self, rest, timeout, lost=()):
        """Lets the work go on for `rest` seconds after the last fault, and then as wait()."""
        time.sleep(rest)
        self._unfinished.unlink()
        return self.wait(timeout, lost)


def start(launcher, name, *, ranks, machines, options=(), net=None, prefix=(), **settings):
    place = {"net": net} if net else {"prefix": prefix}
    return Scenario(
        launcher, name, settings, ranks=ranks, machines=machines, options=options, **place
    )


def sleep_until(instant):
    time.sleep(max(0, instant - time.monotonic()))


def figures_of(output, name):
    """The figures of the one verdict with this name, which must be a pass."""
    assert not re.search(r"^verdict \w+ FAIL|CHECK failed", output, re.MULTILINE), output[-6000:]
    lines = re.findall(rf"^verdict {name} PASS (.*)$", output, re.MULTILINE)
    assert len(lines) == 1, output[-6000:]
    return {key: float(value) for key, value in re.findall(r"(\w+)=(\S+)", lines[0])}


def footprint(pid):
    """A process's resident memory in KiB, shared memory included, and its open descriptors."""
    status = Path(f"/proc/{pid}/status").read_text()
    kib = sum(map(int, re.findall(r"^Rss(?:Anon|Shmem):\s*(\d+)", status, re.MULTILINE)))
    return kib, len(os.listdir(f"/proc/{pid}/fd"))
