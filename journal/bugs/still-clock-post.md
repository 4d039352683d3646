# An abandoned write landed on a value that a post/start epoch had saved

**Found by** a tester of epochs (a model), in the fix of [the paused machine](still-clock-write.md).

**How it showed.** The origin had its error. The target, paused with its clock, woke and saved a value with post, start, put, complete and wait. The old put replaced it.

**Cause.** Only locks counted as epochs that a write must ask about. A post/start epoch hears only from its own group, so nothing ended the lease.

**Fix.** The server notes a lockless epoch when it opens. In a gate, a lockless operation sets the bit that a new seat sets. A plain read cannot change the word, so it enters if the bit is clear.

**Other ways.** The gate's count of writes would need no new store. But it misses reads, it wraps, and a local shared holder that keeps writing would have a remote one asked for ever.

**Cost.** One clock read for each lockless epoch at an engine. In a gate, one test for each operation, and one entry for the first lockless read after the engine's visit. The first remote lock after such an epoch may take a second round trip. None of this was timed.

**An epoch with no operation,** in which the owner only loads and stores, reached neither gate nor engine, so the put still landed. `MPI_Win_post` now makes an empty lockless read in its own gate,
or an empty epoch at its engine if there is no gate. So a posted window gets a gate, and each post costs a visit to it.

**Tests.** `late/still_clock_post`, also with `store`, and `ServerTest.AWriteFollowsALocklessEpochOnlyIfItIsStillWanted`.
