# A rank heard of a death before the dead rank's engine did

**Found by** a model that looked for the rest of [this kind](told-in-epoch.md).

**How it showed.** A rank asked for a lock, put a word and died. The lock's holder was waiting for its `flock`. It wrote the word and unlocked. The engine then granted the dead rank's lock and applied its put.
That happened in 19 of 20 runs on one machine, and in 18 of 20 with a build that behaves as `368f791`. Once the dying rank had large files to free, it happened in 50 of 50, over ten scenes.

**Cause.** Every rule about outside news rests on the `End` that the dead rank's engine logs. The kernel frees a process's files before it tells the parent, so a program could know sooner.

**Fix.** The thread that initializes a rank locks a robust mutex in its mailbox. The kernel marks it before the process gives up its memory or its files. The engine looks at the marks in three places.

| Before it | It then |
|---|---|
| Applies a local rank's write | Holds the write until the death is reported, which discards it |
| Passes on any rank's records | Logs the `End` first. Two ranks of one machine are one source, but may use two links |
| Takes in a frame | Puts that `End` on the link, so that no echo of the frame's stamp can pass it |

This `End` comes ahead of the rank's last records, as gossip always could. The local fence, the last records and the cause follow when the parent is told. None of 100 runs of those scenes failed.

| Option | Verdict |
|---|---|
| Drop the operations that a dead rank's outbox still has | It misses a put that already waits in a queue, or on a link |
| Poll a `pidfd` before each write | It costs a system call, and that descriptor too is ready only after the files are closed |
| Hold the machine's traffic from the mark until the parent is told | A large process takes seconds to end |
| Unlock the mutex when its thread ends, and let another thread take it | A death between the two would go unseen |
| **Leave the mark, and confirm it in `/proc`** | Chosen. A rank is dying once none of its threads has a link `exe` |

A forked child does not own the mutex, and a rank that has finalized withdraws it.

**Cost.** An engine with peers reads one word for each local rank whenever it finds records in an outbox or takes in frames. It skips that while every window in use there has `mpix_assert_no_outside_news`.
If a rank outlives the thread that initialized it, each such look also reads `/proc`, until another thread calls the engine and [takes the mutex over](../checks/dying-ranks.md).
`halo-queue` with 32 ranks on two machines gave 397 to 509 thousand operations a second, against 433 to 513 at `051b1842`. Those are five runs of 0.5 s each, on a very busy host, and would hide a loss of a tenth.

**What is not covered.** A rank that sends `SIGKILL` and goes on at once has no news of a death, since its victim may still be running. The simulator has no dying ranks, only dead ones.

**A wrong first test** asked for `MPI_THREAD_SERIALIZED` and hung, because `MPI_Win_lock` then waits for its grant.

**Test.** `epochs/told_by_kernel`.
