# One stopped rank blocked every other group's replacement

**Found by** a tester of checkpoints (a model).

**How it showed.** A member of one group was stopped inside `MPIX_Comm_replace`. Another group waited as long as the stop lasted, though three more spares were free.

**Cause.** The first group's leader held the first spare and waited for its member. Every leader asks for the first spares in the pool's order, and waits its turn at each.

**Fix.** A spare tells a leader that it has to queue. That leader then chooses among the others if there are enough. It still reserves in the pool's order, so leaders cannot deadlock. A group that needs the held spare still waits, since it must not fail for want of a spare that may come free.

**Other ways.** Having the stalled leader give its spares back is unsafe once it has voted for its plan, and that is where it stalls.

**Cost.** One more letter when two groups meet at a spare.

**Tests.** `recovery/spare_held`.
