"""Each nonblocking call gives its blocking form's result, and uses no buffer of a dropped request.

A dropped request's buffers would go with it, but are kept here to be looked at.
"""

import sys
from array import array

from mpi4py import MPI

world = MPI.COMM_WORLD
me, ranks = world.rank, world.size
ring = world.Create_cart([ranks], periods=[True])
INT, IN_PLACE = MPI.INT, MPI.IN_PLACE
GAPPY = INT.Create_resized(0, 8).Commit()


def collectives(n):
    """The communicator, the name, and what makes the arguments of an input and an output."""
    each, all_ = [n] * ranks, n * ranks
    backwards = [n * (ranks - 1 - rank) for rank in range(ranks)]
    packed = [n * rank for rank in range(ranks)]
    at_root = me == 1
    yield world, "Bcast", lambda a, b: ([a if at_root else b, n, GAPPY], 1)
    yield world, "Reduce", lambda a, b: ([a, n, INT], [b, n, INT], MPI.SUM, 1)
    for name in "Allreduce", "Scan", "Exscan":
        yield world, name, lambda a, b: ([a, n, INT], [b, n, INT])
    yield world, "Allreduce", lambda a, b: (IN_PLACE, [b, n, INT])
    yield world, "Reduce_scatter", lambda a, b: ([a, all_, INT], [b, n, INT], each)
    yield world, "Gather", lambda a, b: ([a, n, GAPPY], [b, n, GAPPY], 1)
    yield world, "Gather", lambda a, b: (IN_PLACE if at_root else [a, n, INT], [b, n, INT], 1)
    yield world, "Scatter", lambda a, b: ([a, n, GAPPY], [b, n, INT], 1)
    yield world, "Scatter", lambda a, b: ([a, n, INT], IN_PLACE if at_root else [b, n, INT], 1)
    yield world, "Allgather", lambda a, b: (IN_PLACE, [b, n, GAPPY])
    yield world, "Alltoall", lambda a, b: (IN_PLACE, [b, n, INT])
    yield ring, "Neighbor_alltoall", lambda a, b: ([a, n, GAPPY], [b, n, INT])
    for places in packed, backwards:
        yield world, "Allgatherv", lambda a, b: ([a, n, INT], [b, each, places, GAPPY])
        yield world, "Alltoallv", lambda a, b: ([a, each, places, INT], [b, each, packed, GAPPY])


def file_calls(n):
    for representation in "native", "external32":
        file = MPI.File.Open(world, f"{sys.argv[1]}/data", MPI.MODE_CREATE | MPI.MODE_RDWR)
        file.Set_view(0, INT, INT.Create_resized(0, 4).Commit(), representation)
        yield file, "Write_at_all", lambda a, b: (me * n, [a, n, GAPPY])
        yield file, "Read_at_all", lambda a, b: ((me + 1) % ranks * n, [b, 2 * n, GAPPY])
        file.Close()


def check(owner, name, arguments, n):
    def buffers():
        return [array("i", range(start, start + 2 * n * ranks)) for start in (me, -7 * me - 5)]

    expected, untouched = buffers(), buffers()
    getattr(owner, name)(*arguments(*expected))
    given, output = buffers()
    world.Barrier()
    request = getattr(owner, "I" + name.lower())(*arguments(given, output))
    given[:] = array("i", [99]) * len(given)  # as if it had been freed and used again
    for _ in range(20):
        world.Barrier()
    assert output == untouched[1], f"{name} wrote its buffer outside a wait"
    request.Wait()
    assert output == expected[1], name
    assert set(given) == {99}, f"{name} stored its input"


def check_reads():
    win = MPI.Win.Create(array("i", [me + 1] * 1000), 4, comm=world)
    other = (me + 1) % ranks
    got, fetched, plain, kept = (array("i", [0] * 1000) for _ in range(4))
    win.Lock_all()
    requests = [win.Rget(got, other)]
    requests.append(win.Rget_accumulate(array("i", plain), fetched, other, op=MPI.NO_OP))
    win.Get(plain, other)
    win.Get(kept, other)
    try:
        win.Get(got, ranks)
    except MPI.Exception:
        del plain
        others = [array("i", [-1] * 1000) for _ in range(20)]
    MPI.Request.Waitall(requests)
    win.Unlock_all()
    assert {got[-1], fetched[-1], *kept} == {other + 1}
    assert all(each.count(-1) == 1000 for each in others), "a get has filled freed memory"
    win.Free()


for count in 3, 40_000:
    for calls in collectives, file_calls:
        for call in calls(count):
            check(*call, count)
check_reads()
if me == 0:
    print("right")
