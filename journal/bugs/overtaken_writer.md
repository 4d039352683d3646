# One pause made readers wait 4 s for each of a writer's nested locks

**Found by** a tester (a model).

**How it showed.** A writer was paused for 3.2 s after its first lock. Readers under `MPI_Win_lock_all` then waited 24 s, with 8 ranks.

**Cause.** Each later lock of the overtaken writer was a new deadlock, and each epoch counted its own two notices before it gave up.

**Fix.** `IntentUser` remembers that a wait was given up. Until the rank has closed its epochs, each new lock is followed by `kStopWaiting`, so it fails unless it is granted at once.

The tester suggested failing those locks outright. A program that retries one lock while it holds another would then spin for ever, even once that lock was free.

**Cost.** One test of a flag in each `MPI_Win_lock`.

**Test.** `epochs/overtaken_writer`.
