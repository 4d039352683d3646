"""What the scenarios' drivers share. Each driver asserts its outcome, and returns its figures."""

import os
import re
from pathlib import Path

from harness.faults import Job

PROGRAM = "scenarios/scenario"
QUICK_EXPULSION = ["--expel-after", 5]


def start(launcher, name, *, ranks, machines, options=(), net=None, prefix=(), **settings):
    words = [f"{key}={value}" for key, value in settings.items()]
    shape = {"ranks": ranks, "machines": machines, "options": options}
    return Job(launcher, PROGRAM, name, *words, **shape, net=net, prefix=prefix)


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
