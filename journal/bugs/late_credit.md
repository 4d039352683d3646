# Sends within the promised buffering deadlocked

**Found by** a tester (a model).

**How it showed.** Two ranks sent each other 1.5 MiB in each step, and then received it. After a cut of 0.5 s, or on shared cores, both stayed in `MPI_Send`.

**Cause.** A send looked at its credit once. If that was still on its way back, the send became an offer and waited for its receive.

**Fix.** When credit returns, the sender pushes the bytes of such offers after them, oldest first. The offer keeps its place among the arrivals, so order holds, and it may be matched or claimed at any point in between.

**Other ways.** A copy at the sender would complete the send too, but its receiver would then wait while the sender computes. Holding the offer back until credit comes would hide it from a receive that is posted.

**Cost.** One more kind of frame, and a lookup in a set, usually empty, for each frame of early bytes.

**Tests.** `messages/late_credit_cut`, `messages/pushed_offers`.
