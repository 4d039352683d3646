# A model's log was empty after its `MPI_Abort`

Found by a tester with a Fortran model (a model).

**Cause.** The rank flushed C's streams and called `_exit`. Fortran's units, C++'s streams and Python's files have buffers of their own.

**Fix.** The rank calls each runtime itself, and then publishes the abort. For gfortran that means the destructors of libgfortran alone, which close every unit. A step that blocks, crashes or fails fatally is left for the next. Another thread that crashes or calls `exit` meanwhile is held, so that the abort is not taken for a death.

| Other way | Why not |
|---|---|
| A forked copy of the rank calls `exit` | It was the first form, and also saved static C++ file streams. But it ran the program's exit handlers: an aborted run deleted its restart file and marked itself finished. It also needed a free process, and memory for the fork |
| Call libgfortran's flush of all units | It locks each unit, and an abort from a function in a `write` statement holds one. It skips the units from `newunit` |
| Call `exit` in the rank, as MPICH does | The same handlers run. One that calls `_exit` would lose the abort, and a job that survives deaths would go on |
| Publish the abort first | The engine kills the rank while it writes |

A thread that wrote in a tight loop opened its closed unit anew as `fort.31` in 6 runs of 30, which would truncate a log of that name. So the limit on open files is first set to 0. Such a thread may now print a runtime error.

**What is left.** No runtime knows a C++ file stream. A static libgfortran's destructors lie among the program's own. Both lose their buffers, as before.

**Tests.** `fortran/abort_log`, `fortran/abort_in_write`, `messages/abort_streams`, `test_buffered_files_survive_the_end_of_the_job`.
