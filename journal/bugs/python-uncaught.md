# An uncaught Python exception hung the job, or crashed its rank

Found by testers of the clients (models).

**How it showed.** After a bare `raise` at one rank, the others waited for ever. With a receive pending, the rank crashed instead.

**Cause.** mpi4py calls `MPI_Finalize` when the interpreter has ended, for whatever reason. The rank then waits for those that wait for it, and fills buffers that Python has freed.

**Fix.** When Python is the main program and has ended, `MPI_Finalize` only registers an `on_exit` handler. With status 0 that moves the pending receives to the library's memory, and finalizes. With any other status the rank fails, which every wait already handles.

| Other way | Why not |
|---|---|
| Extend [the inquiry](gives-up.md) to jobs without errors | It cannot end a wait that another thread might end, and mpi4py's processes often have idle threads |
| Abort, as `python -m mpi4py` does | A job that survives a killed rank should survive this one |
| Tell an exception from `sys.exit(1)` by a hook in Python | `sys.exit("reason")` at one rank is the same hang |

A program that embeds Python may call `Py_Finalize` and then `MPI_Finalize` itself, and go on. It has given the interpreter no command line, and by that its call is left alone.

**Cost.** A script whose ranks all end with `sys.exit(2)` has failed ranks, where it had finalized ones. The status is the same. A script that calls `MPI.Finalize()` in a `finally` block waits there, as a C program would.

**Tests.** `python/python_uncaught`, `python/python_idle_thread`, `test_a_script_ends_with_messages_pending`.
