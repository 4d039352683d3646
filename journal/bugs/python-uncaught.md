# An uncaught Python exception hung the job, or crashed its rank

Found by testers of the clients (models).

**How it showed.** After a bare `raise` at one rank, the others waited for ever. With a receive pending, the rank crashed instead.

**Cause.** mpi4py calls `MPI_Finalize` when the interpreter has ended, for whatever reason. The rank then waits for those that wait for it, and fills buffers that Python has freed.

**Fix.** When Python is the main program and has ended, `MPI_Finalize` only registers an `on_exit` handler. After an uncaught exception the rank fails, which every wait already handles. Otherwise the handler moves the pending receives to the library's memory, and finalizes. With a status other than 0 it does so as after an error. An `atexit` function, which `MPI_Init` gives to Python, tells the two apart by `sys.last_value`.

| Other way | Why not |
|---|---|
| Extend [the inquiry](gives-up.md) to jobs without errors | It cannot end a wait that another thread might end, and mpi4py's processes often have idle threads |
| Abort, as `python -m mpi4py` does | A job that survives a killed rank should survive this one |
| Fail the rank at any status but 0 | It was the first form. A worker that had done its part and called `sys.exit(1)` then broke the others' receives from any source, in a program that had worked |

A program that embeds Python may call `Py_Finalize` and then `MPI_Finalize` itself, and go on. It has given the interpreter no command line, and by that its call is left alone.

**Cost.** This left hangs [beside an idle thread](gives-up.md), and in [a script's own `MPI.Finalize()`](python_atexit_finalize.md). Both were fixed later.

**Tests.** `python/python_uncaught`, `python/python_idle_thread`, `test_a_script_ends_with_messages_pending`, `test_a_worker_that_has_done_its_part_may_exit_with_any_status`.
