# A rank's exit code gave way to the survivors' fatal error

Found by a tester of ordinary programs (a model).

**How it showed.** One rank of an unchanged program exited with 7, and the job with 101. So did a job that lost a machine. MPICH and Open MPI give 7.

**Cause.** The others got `MPIX_ERR_PROC_FAILED`, which was fatal, and their abort came a second before the rule for a loss without a handler.

**Fix.** A fatal error that tells of a death is marked as such, and the engine gives the job that death's status. The reason names both.

**A wrong guess.** We expected the engine always to know of the death by then, since ranks are told only after the gossip. But a lock's report comes straight from its target,
and on four machines it came first in five runs of five. So a rank with such an error waits up to 1 s for news of any death before it aborts.

**Other ways.** Holding the abort in the engine needs no wait in the rank, but the rank's own exit would then count as a second death, which could take the blame.

**What is left.** If a program survived one death and a later one is fatal, the status may be the earlier one's. A survivor's own `MPI_Abort` or exit code stands.

**Tests.** `launch/exit_code`, `launch/first_cause`.
