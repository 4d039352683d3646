"""A noisy neighbour: a process on each core that computes in bursts, a quarter of the time."""

import multiprocessing
import os
import random
import time
from collections.abc import Iterator
from contextlib import contextmanager

BURST_SECONDS = 0.002
REST_SECONDS = 0.006  # the mean


def disturb(core: int, own_session: bool) -> None:
    if own_session:
        os.setsid()
    os.sched_setaffinity(0, {core})
    rests = random.Random()
    while True:
        time.sleep(rests.expovariate(1 / REST_SECONDS))
        end = time.process_time() + BURST_SECONDS
        while time.process_time() < end:
            pass


@contextmanager
def noise(cores: list[int], own_sessions: bool) -> Iterator[None]:
    """Linux may share a core among sessions first. So that a neighbour weighs as much as a rank,
    it needs a session of its own exactly where the ranks have theirs."""
    neighbours = [
        multiprocessing.Process(target=disturb, args=(core, own_sessions), daemon=True)
        for core in cores
    ]
    for neighbour in neighbours:
        neighbour.start()
    try:
        yield
    finally:
        for neighbour in neighbours:
            neighbour.kill()
            neighbour.join()
