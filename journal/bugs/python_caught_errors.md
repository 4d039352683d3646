# Two Python exceptions failed a rank that should have gone on

Found by a tester of the clients (a model).

| How it showed | Cause | Fix |
|---|---|---|
| A task's own `MPI.Exception` ended a thread of the script's that read a pool's results, and the rank exited with 1 | Any frame of `mpi4py.futures` made the thread pass for [the pool's own](python_pool_death.md) | Only the frames of its private modules count |
| After a console had caught an exception, `MPI.Finalize` in an `atexit` function was put off, and `os._exit(0)` failed the job | Once the script had ended, [`sys.last_value`](python_finalize_skipped.md) was taken for an uncaught one | It counts only if its traceback reaches the outermost frame |

**Cost.** None.

**Test.** `python/python_caught_errors`.
