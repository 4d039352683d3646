# A worker's `sys.exit(2)` broke a master that polled

Found by a tester (a model).

**How it showed.** `iprobe` raised, and another worker's result was lost. It came with 09edd973.

**Cause.** A probe that does not block was taken for a wait.

**Fix.** `MPI_Iprobe` and `MPI_Improbe` give no such error, as before. Still open: a thread's wildcard receive fails once all other ranks have left, one of them with a failure, though its own rank would send. That is kept, since the job has failed anyway, and would otherwise hang beside any idle thread.

A runtime can have either result, but not both. Until its timer fires, the listener's process makes the same calls as rank 2 of `tests/python/polls.py`, whose sleeping thread never sends and whose receive must end.
MPICH 5.0.2 ends no wait for a finalizing rank, so the listener passes there. Counting only Python threads that are not daemons would pass both tests. It was rejected on paper, since a failed job would then hang beside an idle `ThreadPoolExecutor`, or while its main thread joins the listener.

**Cost.** A loop that probes only for the failed script hangs again, as in C.

**Tests.** `python/python_polls_past_exit`, and `python/python_listener`, which is expected to fail.
