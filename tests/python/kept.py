"""The buffer of a dropped request or window lives for as long as MPI uses it, and no longer."""

import gc
import time
import weakref
from array import array
from collections.abc import Callable

from mpi4py import MPI

import tidelock

CELLS = 300_000
world = MPI.COMM_WORLD
peer = 1 - world.rank
sevens = array("d", [7.0]) * CELLS


def lend(use: Callable[[array], object]) -> weakref.ref:
    """Leaves a buffer, and what `use` makes of it, to the collector."""
    field = array("d", sevens)
    cycle = [use(field)]
    cycle.append(cycle)
    return weakref.ref(field)


def is_alive(field: weakref.ref) -> bool:
    time.sleep(0.01)
    gc.collect()
    return field() is not None


def receive() -> array:
    got = array("d", bytes(8 * CELLS))
    world.Recv(got, peer)
    return got


def start_persistent(field: array) -> int:
    request = world.Send_init(field, peer)
    request.Start()
    return request.py2f()


def attach(field: array) -> int:
    win = MPI.Win.Create_dynamic(comm=world)
    win.Attach(field)
    return win.py2f()


class WithFinalizer(MPI.Win):
    def __del__(self) -> None:
        pass


def create_as(kind: type[MPI.Win]) -> Callable[[array], int]:
    return lambda field: kind.Create(field, comm=world).py2f()


sent = lend(lambda field: world.Isend(field, peer))
assert is_alive(sent)
world.Barrier()
assert receive() == sevens
world.Barrier()
assert not is_alive(sent)

filled = lend(lambda field: world.Irecv(field, peer))
assert is_alive(filled)
world.Barrier()
world.Ssend(sevens, peer)
world.Barrier()
assert not is_alive(filled)

handles = []
repeated = lend(lambda field: handles.append(start_persistent(field)))
assert is_alive(repeated) and receive() == sevens
again = MPI.Prequest.f2py(handles.pop())
again.Wait()
assert is_alive(repeated)
again.Free()
assert not is_alive(repeated)

for expose in (create_as(MPI.Win), create_as(WithFinalizer), attach):
    exposed = lend(lambda field, expose=expose: handles.append(expose(field)))
    assert is_alive(exposed)
    MPI.Win.f2py(handles.pop()).Free()
    assert not is_alive(exposed)

# The get cannot end while its target holds the lock.
hints = MPI.Info.Create()
hints.Set("mpix_assert_independent_epochs", "true")
locked = MPI.Win.Allocate(8, 1, hints, world)
is_far = len(set(world.allgather(MPI.Get_processor_name()))) == 2
if world.rank == 1:
    locked.Lock(1)
world.Barrier()
if world.rank == 0 and is_far:
    locked.Lock(1)
    fetched = lend(lambda field: locked.Get([field, (1, 5), MPI.DOUBLE], 1))
    tidelock.unlock_begin(locked, 1)
    assert is_alive(fetched)
world.Barrier()
if world.rank == 1 or is_far:
    locked.Unlock(1)
    assert world.rank == 1 or not is_alive(fetched)
print("kept")
