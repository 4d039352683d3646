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
