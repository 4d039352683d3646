# MPIX_Win_await slept through a store that a flush had completed

**Found by** a tester of checkpoints (a model).

**How it showed.** A rank stored into a mate's segment and called `MPI_Win_flush_all`. A thread's store into its own rank's segment never woke that rank.

**Cause.** A flush of all targets skipped those with no operation, and a rank never told itself.

**Fix.** That flush tells the owner of every segment that the rank may store to. With threads, a rank tells itself too.

**Other ways.** None was tried.

**Cost.** A fence for each segment of a shared window, in each flush of all targets.

**Tests.** `recovery/await_store`; `test_a_threads_store_wakes_its_own_rank`.
