# A model's log was empty after its `MPI_Abort`

Found by a tester with a Fortran model (a model).

**Cause.** The rank flushed C's streams and called `_exit`. Fortran's units, C++'s streams and Python's files have buffers of their own.

**Fix.** The rank forks, and the copy calls `exit`. The rank waits up to 3 s for it, has Python flush its open files, and then publishes the abort.

| Other way | Why not |
|---|---|
| Call the Fortran runtime's flush of all units | It locks each unit, and an abort from a function in a `write` statement holds one. It needs a symbol for each compiler, and does nothing for C++ |
| Call `exit` in the rank, as MPICH does | A handler that calls `_exit`, or a destructor that crashes another thread, would lose the abort. A job that survives deaths would then go on |
| Publish the abort first | The engine kills the rank while it writes |

In the copy, MPI is as in any forked child: `MPI_Finalize` does nothing, and communication fails. After a fatal error, a crash or 2 s in one handler, the copy calls `exit` again, which in glibc goes on with the next handler.
Python is flushed in the rank itself, because the thread that holds the interpreter's lock may be missing from the copy.

**Cost.** A fork at each abort, and exit handlers now run then. If the fork fails, only C's and Python's buffers are written. A C++ stream that is not static is known to no runtime.

**Tests.** `fortran/abort_log`, `fortran/abort_in_write`, `messages/abort_streams`, `test_buffered_files_survive_the_end_of_the_job`.
