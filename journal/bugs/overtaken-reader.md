# A reader that was passed over saw half an update

**The problem.** A reader under `MPI_Win_lock_all` read A and called `MPI_Win_flush_all`. It was paused, and a writer took its lock and updated A and B.
The reader then read and wrote B, and its unlock succeeded. [The first fix](../checks/locks.md#what-broke) checked A after the unlock, and so had to keep quiet if that had saved writes.
A flush of B also succeeded, and saved whatever the program had made of the two reads.

**The cause.** An epoch is two-phase only if it holds all its locks at the moment of its last grant. Nothing checked that at the grant.

| Option | Judgement |
|---|---|
| Fail the unlock though it has saved writes | The program would redo them |
| Refuse B's first use if a loss is known | It misses a lock that is lost while B's request is queued. It is kept as a first step, since it leaves no report |
| Wait for B's grant and check, before B's first operation | A round trip for every first use, and a put would block |
| Ask every earlier target at each new grant | Quadratic in a long epoch, and one silent target would hold up all later ones |
| **Check between B's answer and the first save** | Chosen |

Only the chosen one was built. A flush saves by its `Confirm`, which the origin sends after the answer, so the check fits in between at no cost. If it fails, the rank leaves B without an unlock, and B files the usual report.
An unlock saves at the target. So `MPI_Win_unlock_all` waits for a lone grant first if `MPI_Win_flush_all` has answered for another target, which is one more round trip in that pattern.
The check after the unlock is gone, with its counts of flushed targets.

An epoch older than 3 s may have missed its overtaking, and asks the arbiter. A program that keeps one epoch for its whole run would ask once for each target, so an answer is kept for a lease.
While the arbiter is silent, such an epoch's first flush of a new target waits for the next term.

**Tests.** `an_overtaken_reader_saves_nothing_at_a_new_target` and `a_reader_that_loses_a_lock_before_its_next_grant_saves_nothing`, in `contract/intent_waits.cpp`.

## A writer that overtakes nobody

A writer on an outnumbered side goes ahead without its turn. If B's machine then returned to the reader before A's did, the reader took A for a target that was merely lost.
This was found by reading. `epochs/outnumbered_writer` stages it on six hosts: the reader got 1 from A and 2 from B, and its unlock succeeded.

| Option | Judgement |
|---|---|
| Fail every new lock after a loss | One dead target would end a program's lifelong epoch |
| A writer marks the locks that it takes out of turn | One that was overtaken behind a cut does not know it |
| B says whether it was outnumbered | B may reach everybody while A and the writer do not |
| Stamp each unlock in a gate | It would slow the fastest path |
| **B says until when it may have had a writer** | Chosen |

The first answer to a shared lock has two readings of the lease clock: when the lock arrived, and when an exclusive holder was last answered. That clock never falls behind a message.
A writer that had its turn gave up its intent before the reader began, so its reading is the earlier. One that took the reader's lock at A saves at B afterwards, so its reading is the later.
The engine sees no epoch in a gate, so it counts those as lasting until the last rank of its machine gave up the exclusive intent. A gate's grant has no readings, so in an epoch that is older than a lease the rank asks the engine once.

This errs on the safe side. If B's machine was silent when the reader's turn began, and A is lost too, B fails although nobody wrote there.

The test's first form held by chance. B still passed on A's heartbeats, so A looked live for a moment, and its loss became a lost lock.
