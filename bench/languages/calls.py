"""The calls of calls.c from Python."""

from array import array
from collections.abc import Callable

from mpi4py import MPI  # type: ignore[import]

LARGE, ROUNDS = 131072, 7
Cells = memoryview
world = MPI.COMM_WORLD
peer = 1 - world.rank
win = MPI.Win.Allocate(8 * LARGE, 8, comm=world)


def comm_rank(_source: Cells, _result: Cells) -> None:
    world.Get_rank()


def put(source: Cells, _result: Cells) -> None:
    win.Put(source, 1)


def epoch(source: Cells, _result: Cells) -> None:
    win.Lock(1)
    win.Put(source, 1)
    win.Unlock(1)


def exchange(source: Cells, result: Cells) -> None:
    MPI.Request.Waitall([world.Irecv(result, peer), world.Isend(source, peer)])


def allreduce(source: Cells, result: Cells) -> None:
    world.Allreduce(source, result)


def measure(name: str, call: Callable[[Cells, Cells], None], cells: int, repeats: int) -> None:
    source, result = (memoryview(array("d", [1] * cells)) for _ in range(2))
    rounds = []
    for _ in range(ROUNDS if world.rank == 0 or call in (exchange, allreduce) else 0):
        start = MPI.Wtime()
        if call is put:
            win.Lock(1)
        for _ in range(repeats):
            call(source, result)
        if call is put:
            win.Unlock(1)
        rounds.append(MPI.Wtime() - start)
    world.Barrier()
    if world.rank == 0:
        print(f"{name} {min(rounds) / repeats * 1e9:.1f}")


measure("comm_rank", comm_rank, 1, 200000)
measure("put_8B", put, 1, 50000)
for timed in epoch, exchange, allreduce:
    measure(f"{timed.__name__}_8B", timed, 1, 2000)
    measure(f"{timed.__name__}_1MiB", timed, LARGE, 30)
win.Free()
