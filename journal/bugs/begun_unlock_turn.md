# A begun unlock kept its turn, and deadlocked with `MPI_Win_lock_all`

**Found by** a tester (a model).

**How it showed.** A writer began its unlock on window A and then locked B. A reader took `MPI_Win_lock_all` on B and then on A. Both hung, with no fault.

**Cause.** Only `MPI_Win_unlock` left the exclusive intent.

**Fix.** An epoch whose unlock has begun leaves the intent once that is answered, has failed, or has gone through a gate.

Leaving it as the unlock begins would be simpler. But the epoch may still be queued then, and a reader could see half of a nested update.

**Cost.** One test of a flag for each reply.

**Test.** `epochs/begun_unlock_turn`, on one machine and on three.
