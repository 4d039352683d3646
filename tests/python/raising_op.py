"""A reduction's operation raises, for each rank's object in turn. Later ones must be right."""

import json
import marshal
import sys

import mpi4py

mpi4py.rc.initialize, mpi4py.rc.finalize = sys.argv[1] == "on_import", True
from mpi4py import MPI  # noqa: E402

if not MPI.Is_initialized():
    MPI.Init()
world = MPI.COMM_WORLD
rank, half = world.rank, world.size // 2
across = world.Split(rank // half).Create_intercomm(0, world, half - rank // half * half)
refused = []
if sys.argv[2] == "marshal":
    MPI.pickle.__init__(marshal.dumps, marshal.loads)
if sys.argv[2] == "json":
    MPI.pickle.__init__(lambda it: json.dumps(it).encode(), lambda text: json.loads(bytes(text)))


class HomeboundError(KeyError):
    """Pickle cannot make it again."""

    def __init__(self, left, right):
        super().__init__(f"{left} and {right}")


def refuse(left, right):
    refused.append(left)
    raise HomeboundError(left, right)


def outcome(reduction, *arguments, **named):
    try:
        return reduction(*arguments, **named)
    except (TypeError, KeyError) as error:
        return type(error)


def check(reduction, mine, due, *arguments):
    """`due` is the outcome at a rank where the operation has not raised."""
    raised_here = []

    def add(left, right):
        try:
            return left + right
        except TypeError as error:
            raised_here.append(error)
            raise

    try:
        got = reduction(mine, add, *arguments)
    except TypeError as error:
        got = error
    if raised_here:
        assert got is raised_here[0]
        assert got.__cause__ is got.__context__ is None
    else:
        assert due in (got, type(got))
    assert outcome(reduction, mine, MPI.SUM, *arguments) == (TypeError if raised_here else due)


for odd in range(1, world.size):
    mine = "one" if rank == odd else 1
    check(world.allreduce, mine, TypeError)
    check(world.reduce, mine, TypeError if rank == 3 else None, 3)
    check(world.scan, mine, TypeError if rank >= odd else rank + 1)
    check(world.exscan, mine, TypeError if rank > odd else rank or None)
    check(across.allreduce, mine, half if odd // half == rank // half else TypeError)
assert outcome(world.allreduce, sendobj=1, op=refuse) is (HomeboundError if refused else KeyError)
assert world.reduce([rank], root=1) == (list(range(world.size)) if rank == 1 else None)
print("right")
