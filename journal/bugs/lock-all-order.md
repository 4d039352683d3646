# Calls overtook a lock that was not yet granted

**Found by** a tester of the core (a model): the first row by running it, the others by reading.

| How it showed | Cause | Fix |
|---|---|---|
| Under `MPI_Win_lock_all` a rank read A and then B, and saw half the update of a writer that locked A and then B. With `MPI_Win_flush_all` the two deadlocked | The lock that a first use takes was not noted as pending | It is, so the next call on another target waits for its grant |
| Under `MPI_THREAD_SERIALIZED`, another thread's send left before the grant | The pending grant was kept for each thread | At that level a lock waits for its grant, as [under `MPI_THREAD_MULTIPLE`](lazy-lock.md) |
| `MPI_Win_detach` took memory away from the lock's holder | It did not wait | It does, and so does `MPI_Win_attach` |

**Other ways.** I first kept one pending grant for the whole rank. Threads that call at once must not wait for each other's, so a first use then had to block, and the tests of flushes among threads hung.
Asking for all the locks at once, and only holding each until all are granted, keeps the overlap but deadlocks the first row's program. Taking every target in `MPI_Win_lock_all` costs a lock for each rank of the job.

**Cost.** Under `MPI_Win_lock_all`, the first uses of targets on other machines take a round trip each, one after another, and a target that is locked or silent holds up the later ones. `MPI_MODE_NOCHECK` says that no lock conflicts, so it is spared that.
A rank that uses B and then A can now deadlock with that writer, as it would with two calls of `MPI_Win_lock`, where it used to see half the update. Under `MPI_THREAD_SERIALIZED` each remote epoch takes a round trip more. Not timed.

**What this left.** A tester of the epochs (a model) found the first two. [Intents](../intents.md) have since fixed all three, and replaced the waits for first uses.

| Case in `epochs/` | How it shows | Why it stayed |
|---|---|---|
| `lock_all_handed_on` | Under `MPI_THREAD_MULTIPLE` one thread gets A and is joined, another gets B, and they see half an update | The library cannot tell that from threads that call at once. The first use would have to block, which hung the tests as above |
| `lock_all_own_first` | Rank B reads A under `MPI_Win_lock_all`, and deadlocks with a writer that locks A and then B | Its own window is locked first, since loads give no sign. Letting go of it meanwhile would show half an update |
| `lock_all_own_first reverse` | A third rank reads B and then A, and deadlocks with that writer | Only taking every target in rank order would avoid this and the last, at a lock for each rank of the job |

**Tests.** `epochs/lock_all_order`, `threads/pending_grant`.
