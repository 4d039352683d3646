# Finished tasks' checkpoints stayed after a full disk

**Found by** a tester (a model). Each outage leaked one checkpoint for each team, until they filled the disk.

**Cause.** `Drops` forgot its tasks when the queue's sync failed. It forgot one whose own drop failed too.

**Fix.** Both go back to wait for the next sync, which comes with the rank's next result, after 10 s, or in `MPI_Finalize`. At most 256 drops are under way at once, since each pass looked at all of them.

**Test.** `operator/finished_tasks_stay`.
