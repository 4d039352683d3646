# A worker's `sys.exit(2)` broke a master that polled

Found by a tester (a model).

**How it showed.** `iprobe` raised, and another worker's result was lost. It came with 09edd973.

**Cause.** A probe that does not block was taken for a wait.

**Fix.** `MPI_Iprobe` and `MPI_Improbe` give no such error, as before. A wildcard receive beside other threads had [the same fault](python_listener.md).

**Cost.** A loop that probes only for the failed script hangs again, as in C.

**Tests.** `python/python_polls_past_exit`.
