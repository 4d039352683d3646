# A worker's `sys.exit(2)` breaks a wildcard receive that its own rank would have ended

Found by a tester (a model).

**How it showed.** `recv()` raised after 3 s, although a timer of the same rank was to send after 6 s. It came with 09edd973.

**Cause.** Once all other ranks have left, one of them with a failure, the receive ignores its process's other threads. That keeps a failed job from hanging beside an idle pool.

**Fix.** None. A runtime can have either result, but not both: until it wakes, a thread that will send looks like one that never does. MPICH 5.0.2 ends no wait for a finalizing rank, so the listener passes there.

**What failed.** 3cf346ae let the receive wait for Python's threads that are not daemons, until `/proc` showed each blocked on a futex with no timeout. A tester (a model) then found four plain scripts that hung, where they had raised after 3 s:

- an idle `ProcessPoolExecutor`, whose thread waits in `poll`;
- `asyncio.to_thread(comm.recv)`, whose main thread waits in `epoll`;
- a thread that runs `while not stop.wait(1)`;
- a thread that receives from its own rank.

A hang is worse than an early error in a job that has failed anyway, so that change was undone.

| Other way | Why not |
|---|---|
| Count more kinds of wait as blocked | The ticker and the timer are in the same timed wait |
| Wait beside any thread | NumPy's idle threads would hang every failed job whose master uses a wildcard |
| Wait beside any thread that is not a daemon | It also hangs beside an idle `ThreadPoolExecutor`, or while the main thread joins the listener |

**Cost.** Such a script must catch the error, or name its own rank as the source.

**Tests.** `python/python_listener` is expected to fail. Its sender begins to count only once the exit is known at its rank, so a slow exit cannot let it pass. `python/python_mute_threads` has the four scripts.
