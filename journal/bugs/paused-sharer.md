# A paused holder of a shared lock failed waiters that could have joined it

**Found by** a tester of the core (a model), by reading.

**How it showed.** In a unit test. A rank that can store directly was paused with a shared lock. A shared waiter behind an exclusive one got `MPIX_ERR_UNREACHABLE` too.

**Cause.** Such a lock cannot be reclaimed, so the target ended its whole queue.

**Fix.** It ends only the waiters that the holder excludes. **Cost.** None.

**Test.** `ServerTest.APausedHolderThatStoresDirectlyFailsOnlyThoseItExcludes`.
