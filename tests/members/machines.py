"""An ensemble's stand-in machines, in which each rank has a process group of its own."""

import contextlib
import os
from pathlib import Path

from harness.process import send_signal


def engine_of(rank: int) -> int:
    """For a rank that has no wrapper, or for the wrapper."""
    return int(Path(f"/proc/{rank}/stat").read_text().rpartition(")")[2].split()[1])


def children_of(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, (thread / "children").read_text().split())
    return children


def signal_machine(engine: int, number: int) -> None:
    os.killpg(engine, number)
    groups = set()
    for child in children_of(engine):
        with contextlib.suppress(ProcessLookupError):
            groups.add(os.getpgid(child))
    send_signal([-group for group in groups - {engine}], number)
