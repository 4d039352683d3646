# MPI_Win_flush_all waited for another thread's lazy lock

**Found by** the audit's threaded program, written by a model.

**How it shows.** Thread A's lock returns before its grant, and A puts. Thread B holds another lock, and calls `MPI_Win_flush_all`, which waits for A's grant.
If A's lock is held until B has finished, the job hangs until `--hold-limit`. Where locks block, A would not have reached its put.

**Why the cheap fixes fail,** on paper. B cannot skip A's epoch: A may have told B of its put without MPI, and a flush covers every thread's operations.
B's own lock cannot wait for A's grant, which is the same deadlock. Blocking only once a second thread has locked leaves the first meeting unguarded.

**Fix.** Under `MPI_THREAD_MULTIPLE` a lock waits for its grant. `MPIX_Win_unlock_begin` still waits for another thread's put that is partly issued, since it must not split it,
but that put now waits only for credit, and never for a lock.

**Cost.** A round trip in every remote epoch of such programs, mpi4py's included. Not timed.

**Test.** `threads/lazy_lock` in `tests/cases`.
