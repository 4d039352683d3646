"""Lends each test cores that no other test on this host uses meanwhile.

The locks are files, so they also keep apart separate runs of pytest, and end with their holder.
"""

import contextlib
import fcntl
import os
import tempfile
import time
from pathlib import Path

FOLDER = Path(tempfile.gettempdir(), f"tidelock-test-cores-{os.geteuid()}")


def _lock(name, mode):
    FOLDER.mkdir(exist_ok=True)
    with contextlib.ExitStack() as unless_locked:
        file = unless_locked.enter_context(open(FOLDER / str(name), "w"))
        fcntl.flock(file, mode)
        unless_locked.pop_all()
    return file


def _take(count, allowed, held):
    taken = set()
    while True:
        for core in sorted(allowed - taken):
            with contextlib.suppress(BlockingIOError):
                held.enter_context(_lock(core, fcntl.LOCK_EX | fcntl.LOCK_NB))
                taken.add(core)
            if len(taken) == count:
                return taken
        time.sleep(0.01)


@contextlib.contextmanager
def own_cores(count, computing=False):
    """Confines this thread and all that it starts to `count` cores, or to as many as there are.

    Tests that are `computing` never run beside the others, whose memory and disk they would share.
    """
    allowed = os.sched_getaffinity(0)
    kind, other = ("computing", "timed") if computing else ("timed", "computing")
    with contextlib.ExitStack() as held:
        # One test gathers at a time, so that none starves and no two hold a part each.
        with _lock("gathering", fcntl.LOCK_EX):
            _lock(other, fcntl.LOCK_EX).close()
            held.enter_context(_lock(kind, fcntl.LOCK_SH))
            cores = _take(min(count, len(allowed)), allowed, held)
        os.sched_setaffinity(0, cores)
        held.callback(os.sched_setaffinity, 0, allowed)
        yield cores
