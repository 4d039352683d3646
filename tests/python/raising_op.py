"""A reduction's operation raises, for each rank's object in turn. Later ones must be right."""

import sys

import mpi4py

mpi4py.rc.initialize, mpi4py.rc.finalize = sys.argv[1] == "on_import", True
from mpi4py import MPI  # noqa: E402

if not MPI.Is_initialized():
    MPI.Init()
world = MPI.COMM_WORLD
rank, half = world.rank, world.size // 2
across = world.Split(rank // half).Create_intercomm(0, world, half - rank // half * half)


class HomeboundError(KeyError):
    """Pickle cannot make it again."""

    def __init__(self, left, right):
        super().__init__(f"{left} and {right}")


def refuse(left, right):
    raise HomeboundError(left, right)


def outcome(reduction, *arguments, **named):
    try:
        return reduction(*arguments, **named)
    except (TypeError, KeyError) as error:
        return type(error)


for odd in range(1, world.size):
    mine = "one" if rank == odd else 1
    assert outcome(world.allreduce, mine) is TypeError
    assert outcome(world.reduce, mine, MPI.SUM, 3) is (TypeError if rank == 3 else None)
    assert outcome(world.scan, mine) == (TypeError if rank >= odd else rank + 1)
    assert outcome(world.exscan, mine) == (TypeError if rank > odd else rank or None)
    assert outcome(across.allreduce, mine) == (half if odd // half == rank // half else TypeError)
assert outcome(world.allreduce, sendobj=1, op=refuse) is KeyError
assert world.reduce([rank], root=1) == (list(range(world.size)) if rank == 1 else None)
print("right")
