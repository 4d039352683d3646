"""Lends each test cores: whole ones, or shares of cores that only other idle tests use meanwhile.

The locks are files, so they also keep apart separate runs of pytest, and end with their holder.
"""

import contextlib
import fcntl
import os
import tempfile
import time
from pathlib import Path

FOLDER = Path(tempfile.gettempdir(), f"tidelock-test-cores-{os.geteuid()}")
WHOLE = 6  # the shares of one core


def lock(name, mode=fcntl.LOCK_EX):
    """Returns an open file that holds the lock."""
    FOLDER.mkdir(exist_ok=True)
    with contextlib.ExitStack() as unless_locked:
        file = unless_locked.enter_context(open(FOLDER / name, "w"))
        fcntl.flock(file, mode)
        unless_locked.pop_all()
    return file


def _gather(count, shares, free):
    """Locks free shares, into the lists of `free`, until `count` cores have enough."""
    missing = {(core, share) for core in free for share in range(WHOLE)}
    while True:
        for core, share in sorted(missing):
            with contextlib.suppress(BlockingIOError):
                free[core].append(lock(f"{core}.{share}", fcntl.LOCK_EX | fcntl.LOCK_NB))
                missing.remove((core, share))
        enough = [core for core in free if len(free[core]) >= shares]
        if len(enough) >= count:
            # The fullest first, so that whole cores stay whole.
            return sorted(enough, key=lambda core: (len(free[core]), core))[:count]
        time.sleep(0.01)


def _take(count, shares, allowed, held):
    free = {core: [] for core in allowed}
    try:
        cores = _gather(count, shares, free)
        for core in cores * shares:
            held.enter_context(free[core].pop())
        return set(cores)
    finally:
        for files in free.values():
            for file in files:
                file.close()


@contextlib.contextmanager
def own_cores(count, computing=False, shares=WHOLE):
    """Confines this thread and all that it starts to `count` cores, or to as many as there are.

    Tests that are `computing` never run beside the others, whose memory and disk they would share.
    """
    allowed = os.sched_getaffinity(0)
    kind, other = ("computing", "timed") if computing else ("timed", "computing")
    with contextlib.ExitStack() as held:
        # One test gathers at a time, so that none starves and no two hold a part each.
        with lock("gathering"):
            lock(other).close()
            held.enter_context(lock(kind, fcntl.LOCK_SH))
            cores = _take(min(count, len(allowed)), shares, allowed, held)
        os.sched_setaffinity(0, cores)
        held.callback(os.sched_setaffinity, 0, allowed)
        yield cores
