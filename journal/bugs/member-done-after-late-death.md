# Ranks that died after `MPI_Finalize` made a member done

Found by a tester (a model).

**How it showed.** A drain killed a model as it wrote its tiles. The member was done with 44 of 200 rows.

**Cause.** The rule for a job's status excuses late signals if the program has set an error handler.

**Fix.** In an attempt, any rank's death by a signal keeps it from passing. So does a model's death under a script that exits with 0. Before Linux 6.15, the kernel tells of that only while the script has not reaped the model.

**Cost.** A model that outlives one of its ranks must now be retried.

**Tests.** `ensemble/drain_kills_writer`, `test_ranks_that_were_cut_short_make_no_member_done`.
