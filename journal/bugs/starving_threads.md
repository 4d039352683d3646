# Threads' overlapping epochs starved `MPI_Win_lock_all`

It is fixed for threads, and **open** for ranks' epochs of over half of the hold limit.

**Found by** reading; the manual called it a limit.

**Cause.** A rank's threads were held back in spells of 1 s, so longer epochs never drained.

**Fix.** Each spell is twice as long as the last, until the rank next waits for its intent. Spells are counted, and not derived from the time since the first, which would be hours after a recall that was withdrawn.

**Cost.** A thread for which an open epoch waits is held back for longer each time.

**What remains.** Between ranks a spell still ends at half of the hold limit. A holder that sleeps looks like one that [waits for a joiner](starved_lock.md), and a longer spell could push that one past the limit with no fault of its own.
A thread that always holds some exclusive lock leaves no moment at which a reader could have all targets, so no runtime can serve that reader without risking a deadlock.
Nor could it keep the reader from seeing half of an update, since such a chain of nested locks is one update that never ends. `epochs/chained_locks` shows it, and is in `open/limits.txt`.

**Tests.** `test_long_overlapping_epochs_of_threads_let_the_other_kind_in`. Its first form, with epochs of a fixed 3 s, passed without the fix, since the spells brought the threads into step. `epochs/starved_lock-3400` is expected to fail.
