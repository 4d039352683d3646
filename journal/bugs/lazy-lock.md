# MPI_Win_flush_all waits for another thread's lazy lock

**Open.** Found by the audit's threaded program, written by a model.

**How it shows.** Thread A's lock returns before its grant, and A puts. Thread B holds another lock, and calls `MPI_Win_flush_all`, which waits for A's grant.
If A's lock is held until B has finished, the job hangs until `--hold-limit`. Where locks block, A would not have reached its put.

**Why the cheap fixes fail,** on paper. B cannot skip A's epoch: A may have told B of its put without MPI, and a flush covers every thread's operations.
B's own lock cannot wait for A's grant, which is the same deadlock. Blocking only once a second thread has locked leaves the first meeting unguarded.

**What is left to try.** Under `MPI_THREAD_MULTIPLE`, let a lock wait for its grant. That adds a round trip to every remote epoch of such programs, mpi4py's included.

**Test.** `threads/lazy_lock` in `tests/cases`, expected to fail.
