"""Tidelock's error classes and reclaim reports, for programs that use mpi4py.

    win.Lock(target)
    for report in tidelock.reports(win, target):
        ...  # mend report.ranges
    tidelock.repaired(win, target)
    win.Unlock(target)

A call that fails raises mpi4py's MPI.Exception, whose Get_error_class() may be an ERR_ value here.
"""

import contextlib
import ctypes
import enum
import operator
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

from mpi4py import MPI, rc  # type: ignore[import]

ERR_PROC_FAILED = 101
ERR_PROC_FAILED_PENDING = 102
ERR_REVOKED = 103
ERR_UNREACHABLE = 104
ERR_LOCK_LOST = 105
ERR_LOCK_RECLAIMED = 106
ERR_NO_CHECKPOINT = 107
ERR_NO_SPARE = 108

STEP_NONE = -1
STEP_LOST = -2
TASK_NONE = -1
TASK_LAST = -2

if not MPI.Get_library_version().startswith("Tidelock"):
    raise ImportError("mpi4py is running on another MPI library than Tidelock")

# A look-up in mpi4py's extension also searches the MPI library that it loaded. That is slow, and
# only attributes remember its result.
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


class State(enum.IntEnum):
    """What is known of a rank."""

    LIVE = 0
    PAUSED = 1
    UNREACHABLE = 2
    FAILED = 3


class Health(enum.IntEnum):
    """Whether work should keep off a rank's machine."""

    GOOD = 0
    SLOW = 1
    DRAINING = 2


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


class TeamInfo(NamedTuple):
    """Teams are numbered from 0, and their attempts from 1."""

    team: int
    teams: int
    attempt: int


def _check(code: int) -> None:
    if code != MPI.SUCCESS:
        raise MPI.Exception(code)


def _plain(argument: object) -> object:
    """ctypes takes no other integers than Python's own, such as NumPy's."""
    return argument.__index__() if hasattr(argument, "__index__") else argument


def _call(name: str, owner: "MPI.Win | MPI.Comm", *arguments: object) -> None:
    kind = "Win" if isinstance(owner, MPI.Win) else "Comm"
    function = getattr(_library, f"MPIX_{kind}_{name}")
    _check(function(ctypes.c_void_p(owner.py2f()), *map(_plain, arguments)))


def _integer(name: str, owner: "MPI.Win | MPI.Comm", *arguments: object) -> int:
    result = ctypes.c_int()
    _call(name, owner, *arguments, ctypes.byref(result))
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


def unlock_begin(win: MPI.Win, target: int) -> None:
    """Lets the epoch leave without waiting. win.Unlock(target) must follow, with its result."""
    _check(_library.MPIX_Win_unlock_begin(_plain(target), ctypes.c_void_p(win.py2f())))


def await_event(win: MPI.Win, events: int) -> int:
    """Sleeps until a write or news. Pass 0 at first, and then what the last call returned."""
    count = ctypes.c_int64(events)
    _call("await", win, ctypes.byref(count))
    return count.value


def await_origins(win: MPI.Win, origins: Sequence[int], events: int) -> int:
    """Sleeps until all origins have written, and raises if one has failed. `events` is as above."""
    count = ctypes.c_int64(events)
    ranks = (ctypes.c_int * len(origins))(*origins)
    _call("await_origins", win, len(origins), ranks, ctypes.byref(count))
    return count.value


def rank_state(comm: MPI.Comm, rank: int) -> State:
    """The state of one rank of the communicator, as far as this rank has heard."""
    return State(_integer("rank_state", comm, rank))


def rank_health(comm: MPI.Comm, rank: int) -> Health:
    """The health of that rank's machine, as far as this rank has heard."""
    return Health(_integer("rank_health", comm, rank))


def _new_comm(name: str, comm: MPI.Comm, *arguments: object) -> MPI.Intracomm:
    handle = ctypes.c_ssize_t()
    _call(name, comm, *arguments, ctypes.byref(handle))
    return MPI.Intracomm(MPI.Comm.f2py(handle.value))


def spare(pool: MPI.Comm) -> MPI.Intracomm:
    """Waits until a group takes this rank. Gives MPI.COMM_NULL once no group is left."""
    return _new_comm("spare", pool)


def replace(comm: MPI.Comm, pool: MPI.Comm) -> MPI.Intracomm:
    """Collective over the survivors: the same communicator with a spare for each failed rank."""
    return _new_comm("replace", comm, ctypes.c_void_p(pool.py2f()))


def respawn(comm: MPI.Comm) -> MPI.Intracomm:
    """Collective over the survivors: the same communicator with a new rank for each failed one."""
    return _new_comm("respawn", comm)


def get_respawned() -> MPI.Intracomm:
    """In a rank that respawn started, its communicator. In any other, MPI.COMM_NULL."""
    handle = ctypes.c_ssize_t()
    _check(_library.MPIX_Comm_get_respawned(ctypes.byref(handle)))
    return MPI.Intracomm(MPI.Comm.f2py(handle.value))


def evict(comm: MPI.Comm, rank: int) -> None:
    """Has one rank of the communicator killed, and returns at once."""
    _call("evict", comm, rank)


def team_info() -> TeamInfo:
    """This rank's team, how many there are, and its attempt. Without teams, (0, 1, 1)."""
    values = ctypes.c_int(), ctypes.c_int(), ctypes.c_int()
    _check(_library.MPIX_Team_info(*map(ctypes.byref, values)))
    return TeamInfo(*(each.value for each in values))


def _name(name: str) -> bytes:
    """C would cut a name short at a null. An empty one gives every rank ERR_ARG."""
    return b"" if "\0" in name else name.encode()


def checkpoint(win: MPI.Win, name: str, step: int) -> None:
    """Saves every segment of the window in the memory of two machines. Collective."""
    _call("checkpoint", win, _name(name), ctypes.c_int64(step))


def icheckpoint(win: MPI.Win, name: str, step: int) -> MPI.Request:
    """As checkpoint(), but returns as soon as the window may be used again."""
    request = ctypes.c_ssize_t()
    _call("icheckpoint", win, _name(name), ctypes.c_int64(step), ctypes.byref(request))
    return MPI.Request.f2py(request.value)


def restore(win: MPI.Win, name: str) -> int:
    """Fills the window from the checkpoint of that name, and returns its step. Collective."""
    step = ctypes.c_int64()
    _call("restore", win, _name(name), ctypes.byref(step))
    return step.value


def open_window(
    name: str, size: int, disp_unit: int = 1, info: MPI.Info = MPI.INFO_NULL
) -> MPI.Win:
    """Opens the job's mirrored window of that name, and makes it or grows it if need be."""
    handle = ctypes.c_ssize_t()
    arguments = _count(size), _clamped(disp_unit, 32), ctypes.c_void_p(info.py2f())
    _check(_library.MPIX_Win_open(_name(name), *arguments, ctypes.byref(handle)))
    win = MPI.Win.f2py(handle.value)
    if rc.errors == "exception":  # as mpi4py does for the windows that it makes
        win.Set_errhandler(MPI.ERRORS_RETURN)
    return win


# By label. A view also keeps its array from being resized.
_protected: dict[bytes, memoryview] = {}


def _state(name: str, *arguments: object) -> None:
    _check(getattr(_library, f"MPIX_State_{name}")(*arguments))


def _handle(owner: "MPI.Comm | MPI.Datatype") -> ctypes.c_void_p:
    return ctypes.c_void_p(owner.py2f())


def _bytes_of(array: Any) -> "tuple[memoryview, ctypes.c_void_p]":
    view = memoryview(array)
    types = "".join(view.format.split(":")[::2])  # the names of fields stand between colons
    if view.readonly or not view.contiguous or "O" in types:
        raise ValueError("the array must be writable and contiguous, and hold no Python objects")
    return view, ctypes.c_void_p(MPI.Get_address(array))


def state_protect(label: str, array: Any) -> None:
    """Makes the array a part of this rank's state, where it lies. None removes the label."""
    if array is None:
        _state("protect", _name(label), None, ctypes.c_int64(0), _handle(MPI.DATATYPE_NULL))
        _protected.pop(_name(label), None)
        return
    view, address = _bytes_of(array)
    _state("protect", _name(label), address, ctypes.c_int64(view.nbytes), _handle(MPI.BYTE))
    _protected[_name(label)] = view


def state_restore(comm: MPI.Comm, name: str) -> int:
    """Fills the protected arrays, and returns their step, STEP_NONE or STEP_LOST. Collective."""
    step = ctypes.c_int64()
    _state("restore", _handle(comm), _name(name), ctypes.byref(step))
    return step.value


def state_offer(comm: MPI.Comm, name: str, step: int) -> None:
    """Says that the state is whole at this step, so that Tidelock may save it. Collective."""
    _check(_library.MPIX_State_offer(_handle(comm), _name(name), ctypes.c_int64(step)))


def state_save(comm: MPI.Comm, name: str, step: int) -> None:
    """Saves the protected arrays now, in the memory of two machines. Collective."""
    _state("save", _handle(comm), _name(name), ctypes.c_int64(step))


def state_read(name: str, rank: int, label: str, array: Any, offset: int = 0) -> tuple[int, int]:
    """Fills the array from a saved one. Returns the bytes that has from `offset`, and its step."""
    if "\0" in label:
        raise MPI.Exception(MPI.ERR_ARG)
    view, address = _bytes_of(array)
    size, step = ctypes.c_int64(view.nbytes), ctypes.c_int64()
    place = _name(name), _plain(rank), label.encode(), ctypes.c_int64(offset)
    _state("read", *place, address, ctypes.byref(size), ctypes.byref(step))
    return size.value, step.value


def _clamped(number: int, bits: int) -> int:
    """ctypes would wrap a number that does not fit, perhaps into a good one."""
    return max(-(1 << bits - 1), min(operator.index(number), (1 << bits - 1) - 1))


def _count(number: int) -> ctypes.c_int64:
    return ctypes.c_int64(_clamped(number, 64))


def take_task(comm: MPI.Comm, name: str, tasks: int, result_bytes: int) -> int:
    """The next task of the queue, or TASK_LAST, or TASK_NONE. Collective."""
    task, sizes = ctypes.c_int64(), (_count(tasks), _clamped(result_bytes, 32))
    _check(_library.MPIX_Queue_take(_handle(comm), _name(name), *sizes, ctypes.byref(task)))
    return task.value


def queue_info(name: str) -> tuple[int, int]:
    """A queue's number of tasks, and the bytes of each result."""
    tasks, size = ctypes.c_int64(), ctypes.c_int()
    _check(_library.MPIX_Queue_info(_name(name), ctypes.byref(tasks), ctypes.byref(size)))
    return tasks.value, size.value


def finish_task(comm: MPI.Comm, name: str, task: int, result: Any = None) -> None:
    """Records rank 0's result, which is any buffer of the queue's size. Collective."""
    data = memoryview(result).tobytes() if comm.Get_rank() == 0 and result is not None else None
    with contextlib.suppress(MPI.Exception):  # the collective call gives it to every rank
        if data is not None and len(data) != queue_info(name)[1]:
            data = None  # so that C reads none of it, and says that the result is missing
    _check(_library.MPIX_Queue_done(_handle(comm), _name(name), _count(task), data))


def task_result(name: str, task: int) -> "bytes | None":
    """The result of a queue's task, or None if it is not done."""
    result, is_done = ctypes.create_string_buffer(queue_info(name)[1]), ctypes.c_int()
    _check(_library.MPIX_Queue_result(_name(name), _count(task), result, ctypes.byref(is_done)))
    return result.raw if is_done.value else None


def drop_checkpoint(name: str) -> None:
    """Frees the checkpoint of that name, if there is one."""
    _check(_library.MPIX_Checkpoint_drop(_name(name)))


def sync_checkpoint(name: str) -> None:
    """Waits until every finished save of that name is in the job's checkpoint folder."""
    _check(_library.MPIX_Checkpoint_sync(_name(name)))
