"""Works off a queue from Python, and prints its results."""

import array
import gc

from mpi4py import MPI

import tidelock

world = MPI.COMM_WORLD


def refused(call, *arguments):
    try:
        call(*arguments)
    except MPI.Exception as error:
        return error.Get_error_class()


# The library searches all objects for those of mpi4py's calls, but a queue's reads have none.
world.Ibarrier().Wait()
searches = []
gc.get_objects = lambda generation: searches.append(generation) or []

assert refused(tidelock.take_task, world, "squares\0", 5, 8) == MPI.ERR_ARG
assert refused(tidelock.take_task, world, "squares", 5, 2**32 + 8) == MPI.ERR_SIZE
assert refused(tidelock.take_task, world, "squares", 2**64 + 5, 8) == MPI.ERR_SIZE
assert refused(tidelock.task_result, "cubes", 0) == MPI.ERR_ARG
while (task := tidelock.take_task(world, "squares", 5, 8)) != tidelock.TASK_NONE:
    assert tidelock.queue_info("squares") == (5, 8)
    if task != tidelock.TASK_LAST:
        assert refused(tidelock.finish_task, world, "squares", task, b"short") == MPI.ERR_ARG
        assert tidelock.task_result("squares", task) is None
        world.Barrier()
        result = array.array("q", [task * task]) if world.rank == 0 else None
        tidelock.finish_task(world, "squares", task, result)
    elif world.rank == 0:
        print([array.array("q", tidelock.task_result("squares", each))[0] for each in range(5)])
assert not searches
