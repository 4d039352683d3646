"""The calls of resilience.c from Python, which cannot protect a strided array."""

import sys
from array import array
from collections.abc import Callable

import tidelock
from mpi4py import MPI  # type: ignore[import]

SMALL, RESULT, MIRROR, STATE, ROUNDS = 3, 1001, 100003, 1500007, 7
world = MPI.COMM_WORLD


class Family:
    """Calls on one name, with arrays of one size. The first cell says which turn wrote the rest."""

    turn = 0

    def __init__(self, cells: int, repeats: int) -> None:
        self.name = f"{type(self).__name__}{cells}"
        self.size, self.repeats = 8 * cells, repeats
        self.source = array("d", range(world.rank, world.rank + cells))
        self.result = array("d", bytes(self.size))

    def check(self, right: bool, what: str) -> None:
        if not right:
            print(f"wrong: {what} of {self.name}", file=sys.stderr, flush=True)
            world.Abort(1)

    def check_result(self, what: str) -> None:
        self.check(self.result[0] == self.turn and self.result[1:] == self.source[1:], what)

    def measure(self, call: Callable[[], None], repeats: int, both: bool) -> None:
        rounds = []
        for _ in range(ROUNDS if world.rank == 0 or both else 0):
            start = MPI.Wtime()
            for _ in range(repeats):
                call()
            rounds.append(MPI.Wtime() - start)
        world.Barrier()
        if world.rank == 0:
            print(f"{call.__name__}_{self.size}B {min(rounds) / repeats * 1e9:.1f}")


class State(Family):
    def protect(self) -> None:
        tidelock.state_protect("field", self.source)

    def offer(self) -> None:
        self.turn += 1
        tidelock.state_offer(world, self.name, self.turn)

    def save(self) -> None:
        self.source[0] = self.turn = self.turn + 1
        tidelock.state_save(world, self.name, self.turn)

    def restore(self) -> None:
        self.check(tidelock.state_restore(world, self.name) == self.turn, "step")

    def time(self) -> None:
        self.measure(self.protect, 20000, True)
        self.measure(self.offer, 20000, True)
        self.measure(self.save, self.repeats, True)
        tidelock.state_protect("field", self.result)
        self.measure(self.restore, self.repeats, True)
        self.check_result("restore")


class Mirror(Family):
    win: MPI.Win

    def mirror_open(self) -> None:
        tidelock.open_window(self.name, self.size, 8).Free()

    def mirror_put(self) -> None:
        self.source[0] = self.turn = self.turn + 1
        self.win.Lock(0)
        self.win.Put(self.source, 0)
        self.win.Unlock(0)

    def mirror_get(self) -> None:
        self.win.Lock(0, MPI.LOCK_SHARED)
        self.win.Get(self.result, 0)
        self.win.Unlock(0)

    def time(self) -> None:
        self.measure(self.mirror_open, self.repeats, False)
        self.win = tidelock.open_window(self.name, self.size, 8)
        self.measure(self.mirror_put, self.repeats, False)
        self.measure(self.mirror_get, self.repeats, False)
        if world.rank == 0:
            self.check_result("get")
        self.win.Free()


class Queue(Family):
    def take(self) -> int:
        return tidelock.take_task(world, self.name, ROUNDS * self.repeats, self.size)

    def task(self) -> None:
        self.check(self.take() == self.turn, "task")
        self.source[0] = self.turn
        tidelock.finish_task(world, self.name, self.turn, self.source)
        self.turn += 1

    def task_result(self) -> None:
        self.turn -= 1
        self.result = array("d", tidelock.task_result(self.name, self.turn) or b"")
        self.check(len(self.result) > 0 and self.result[0] == self.turn, "result")

    def time(self) -> None:
        self.measure(self.task, self.repeats, True)
        self.check(self.take() == tidelock.TASK_LAST, "last task")
        self.measure(self.task_result, self.repeats, False)
        if world.rank == 0:
            self.check_result("result")
        self.check(self.take() == tidelock.TASK_NONE, "end")


State(SMALL, 100).time()
State(STATE, 5).time()
Mirror(SMALL, 200).time()
Mirror(MIRROR, 30).time()
Queue(SMALL, 100).time()
Queue(RESULT, 100).time()
