# An abandoned write landed on a value that a post/start epoch had saved

**Found by** a tester of epochs (a model), in the fix of [the paused machine](still-clock-write.md).

**How it showed.** The origin had its error. The target, paused with its clock, woke and saved a value with post, start, put, complete and wait. The old put replaced it.

**Cause.** Only locks counted as epochs that a write must ask about. A post/start epoch hears only from its own group, so nothing ended the lease.

**Fix.** The server notes a lockless epoch when it opens. In a gate, a lockless operation sets the bit that a new seat sets. A plain read cannot change the word, so it enters if the bit is clear.

**Other ways.** The gate's count of writes would need no new store. But it misses reads, it wraps, and a local shared holder that keeps writing would have a remote one asked for ever.

**Cost.** One clock read for each lockless epoch at an engine. In a gate, one test for each operation, and one entry for the first lockless read after the engine's visit. The first remote lock after such an epoch may take a second round trip. None of this was timed.

**What stays.** An exposure epoch in which the owner only loads and stores, and nobody operates on it, reaches neither gate nor engine, and so does not count.

**Tests.** `late/still_clock_post`, and `ServerTest.AWriteFollowsALocklessEpochOnlyIfItIsStillWanted`.
