"""Tidelock's error classes and reclaim reports, for programs that use mpi4py.

    win.Lock(target)
    for report in tidelock.reports(win, target):
        ...  # mend report.ranges
    tidelock.repaired(win, target)
    win.Unlock(target)

A call that fails raises mpi4py's MPI.Exception, whose Get_error_class() may be an ERR_ value here.
"""

import ctypes
import enum
from collections.abc import Iterator
from typing import NamedTuple

from mpi4py import MPI  # type: ignore[import]

ERR_PROC_FAILED = 101
ERR_PROC_FAILED_PENDING = 102
ERR_REVOKED = 103
ERR_UNREACHABLE = 104
ERR_LOCK_LOST = 105
ERR_LOCK_RECLAIMED = 106

if not MPI.Get_library_version().startswith("Tidelock"):
    raise ImportError("mpi4py is running on another MPI library than Tidelock")

# A look-up in mpi4py's extension also searches the MPI library that it loaded.
_library = ctypes.CDLL(MPI.__file__)


class Cause(enum.IntEnum):
    """Why a lock was reclaimed."""

    FAILED = 1
    PAUSED = 2
    UNREACHABLE = 3
    HELD_TOO_LONG = 4


class RangeFlags(enum.IntFlag):
    """What else is known of a range. Only a range with no flag is safe to roll back."""

    IN_DOUBT = 1
    REWRITTEN = 2
    DIRECT = 4


class Range(NamedTuple):
    """Bytes that were written without acknowledgment, counted from the window's base."""

    offset: int
    length: int
    flags: RangeFlags


class Report(NamedTuple):
    """What one reclaimed holder left behind. `origin` is a rank of the window's group."""

    origin: int
    cause: Cause
    ranges: list[Range]


def _call(name: str, win: MPI.Win, *arguments: object) -> None:
    code = _library[f"MPIX_Win_{name}"](ctypes.c_void_p(win.py2f()), *arguments)
    if code != MPI.SUCCESS:
        raise MPI.Exception(code)


def _integer(name: str, win: MPI.Win, *arguments: object) -> int:
    result = ctypes.c_int()
    _call(name, win, *arguments, ctypes.byref(result))
    return result.value


def _ranges(win: MPI.Win, target: int, index: int, count: ctypes.c_int64) -> Iterator[Range]:
    offsets, lengths = (ctypes.c_ssize_t * count.value)(), (ctypes.c_ssize_t * count.value)()
    flags = (ctypes.c_int * count.value)()
    _call("reclaim_ranges", win, target, index, count, offsets, lengths, flags)
    return map(Range, offsets, lengths, map(RangeFlags, flags))


def _report(win: MPI.Win, target: int, index: int) -> Report:
    origin, cause, count = ctypes.c_int(), ctypes.c_int(), ctypes.c_int64()
    _call("reclaim_info", win, target, index, *map(ctypes.byref, (origin, cause, count)))
    return Report(origin.value, Cause(cause.value), list(_ranges(win, target, index, count)))


def reports(win: MPI.Win, target: int) -> list[Report]:
    """The reports at a target, oldest first. Ask straight after Lock to keep the epoch."""
    return [_report(win, target, index) for index in range(_integer("reclaim_count", win, target))]


def repaired(win: MPI.Win, target: int) -> None:
    """Flushes, and retires the reports read in this epoch. It needs an exclusive lock."""
    _call("repaired", win, target)


def target_error(win: MPI.Win, target: int) -> int:
    """One target's error class after Flush_all or Unlock_all, or MPI.SUCCESS."""
    return _integer("target_error", win, target)


def failed(win: MPI.Win) -> list[int]:
    """The ranks of the window's group that are known to have failed."""
    handle = ctypes.c_ssize_t()
    _call("get_failed", win, ctypes.byref(handle))
    dead, everyone = MPI.Group.f2py(handle.value), win.Get_group()
    ranks = MPI.Group.Translate_ranks(dead, range(dead.Get_size()), everyone)
    everyone.Free()
    dead.Free()
    return sorted(ranks)


def revoke(win: MPI.Win) -> None:
    """Makes every rank's calls on the window fail with ERR_REVOKED."""
    _call("revoke", win)
