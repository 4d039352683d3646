# A holder kept its lock while a debugger stopped one thread

**Found by** reading, and shown by a tester of memory (a model).

**How it showed.** The waiter waited for all 12 s of the stop.

**Cause.** Other threads were looked at only if the first was traced.

**Fix.** Every thread is looked at.

**Other ways.** Looking at a few in turn would miss the 5 s for a rank with many.

**Cost.** One read of `/proc` for each thread, where there was one for each rank.

**Tests.** `local/traced_thread`.
