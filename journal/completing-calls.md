# No call returns success for a write that was not saved

**Problem.** With four threads, `MPI_Win_flush_all` left 645 of 20,000 gets unfilled, and a flushed put was lost. `MPI_Win_unlock_all` succeeded after a
refused put. Both came from one flag, "used since the last flush_all", which a call cleared when it *began*, and whatever its result.

Going through the other calls found more of the kind, each a flag or counter that the first thread to look consumed for all:

| Fault | Fix |
|---|---|
| A second thread's flush skipped its Confirm because the first had sent one, which might yet lose its race with a reclaim | A flush confirms unless a flush that has *succeeded* covers its writes |
| A dynamic window's rejection went to whichever call saw it first, even a local flush. The next flush and the unlock succeeded | Rejections are counted, and each thread is told. The unlock always fails |
| A request succeeded if its rejection had come with an earlier acknowledgment | It compares the count with that from before its operation |
| `MPI_Win_flush_all` waited for ever on a target that another thread unlocked | Each waiting call is an object, which the closing of the epoch settles |
| `MPI_Win_lock_all` let a rank load its own half-written window | It asks as a flush does, and tells of every segment at once, so one retry is enough |

| Option | Why not, or why |
|---|---|
| Clear the flag when the flush ends | An operation issued meanwhile is forgotten instead |
| Flush every open target every time | One death would fail every later call, and 4,096 targets would cost 4,096 round trips |
| **Count uses, and remember how many each event covered** | Chosen. Saved, swept and told-to-this-thread are each a count, and counts only grow, so no order of threads can lose one |

A refusal after a thread has asked `MPIX_Win_target_error` makes that thread ask again. The contract would allow either; this way another thread's flush cannot hide it.

**One state machine.** The simulator had its own copy of the origin. The copy never released an epoch after an error, and told an expelled rank that its target had failed.
`OriginEpoch` replaces both, with a phase and a "presence at the target" for the eight flags. It returns the records to send and does not call out, so the library's path stayed inlined.

**What I missed.** The history checker did not know that a `MPI_Win_lock_all` aimed at one target can tell a rank of a report on its own window. It complained once, half an hour later.

## Locking another rank's segment of a shared window

An audit found this one, which `b46cdb6` has too. A holder dies on segment 0 of an `MPI_Win_allocate_shared` window. Another rank locks that segment, gets success, loads torn data and increments a word with a plain store. Its unlock returns `MPIX_ERR_LOCK_RECLAIMED`, which says that nothing was applied, so it redoes the epoch, and the word is 2.

The contract has two lines that cannot both hold there. "None in this epoch was applied" needs the lock to fail, because a plain store cannot be refused. "One that calls `_count` straight after locking another rank goes on with its epoch" needs it to succeed. The first is the safe one, and is already the rule for a rank's own window and for `lock_all`. So every lock that permits plain stores now fails by itself, and opens no epoch. A program can still count before it locks.

## A target that was saved, and then lost its lock

A later audit found this one. `MPI_Win_flush_all` saved a target on the rank's own machine at once, through its gate, and then waited for another. The rank was paused meanwhile, and lost its locks. The call failed for the other target, and `MPIX_Win_target_error` gave `MPIX_ERR_LOCK_LOST` for both. The first one's report rightly had no ranges, so a program that redid its accumulate counted it twice.

Saving in gates only after the last answer would have closed that wait, but a pause just after the call does the same to any target. So `_target_error` now gives success while everything there is saved and no call has failed there.
