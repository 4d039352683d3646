# A script that registered `MPI.Finalize` with `atexit` hung its job

**Found by** a tester (a model).

**How it showed.** After an uncaught exception the rank waited in `MPI_Finalize`, and the others waited for it. The same went for `sys.exit`, and for a call in `finally`.

**Cause.** Only a call after the interpreter's end was taken for a possible failure.

**Fix.** A call after an uncaught exception is put off, like mpi4py's own, so the rank fails. Any other call by a script counts as giving up, since Python does not show the status of a `sys.exit` that is under way. That ends only waits which could never end.

**Cost.** A script that waits over 0.9 s in its own `MPI.Finalize` sends one word to the job.

**Tests.** `python/python_atexit_finalize`, `test_nobody_waits_for_a_script_that_finalizes_on_its_way_out`.
