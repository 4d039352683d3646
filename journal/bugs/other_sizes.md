# A dropped queue still refused other sizes

**Found by** a tester (a model).

**How it showed.** A queue was finished and dropped. After a barrier, a take with another number of tasks aborted the job with "has 9 tasks, not 10", in 4 of 4 jobs of 40 rounds. 0.6.0 did the same.

**Cause.** A take compared its sizes with the header that its rank had last read. A rank that had not yet heard of the drop refused them before any round trip could tell it.

**Fix.** A take with other sizes reads the header again. That finds the drop, and the take goes on to make the new queue.

**Cost.** One round trip for a take that is refused.

**Test.** `mirrors/other_sizes`.
