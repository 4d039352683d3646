# A scratch file stayed when the only lock holder died in its close

**Found by** a tester of the second fixes to files (a model). It was never released: [ordering delete-on-close](file-other-late-changes.md) caused it.

**How it showed.** One rank held a lock, and was killed during the close of a file with `MPI_MODE_DELETE_ON_CLOSE`. Nobody deleted the file.

**Cause.** The survivors went by their first agreement, in which the dead rank had said that it held a lock. So each left the deletion to a holder.

**Fix.** They say it again in the second agreement, and go by that. **Cost.** None.

**What remains.** With no locks, the file stays if the first rank dies just before it would delete it: 2 of 138 closes with a random kill, and in 0.3.0 too. The close fails at the survivors.

**Test.** `cases/clients/holder_scratch`.
