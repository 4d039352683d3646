# Ranks that dropped one name together ended the job

**Found by** a tester (a model).

**How it showed.** With no fault, one got `MPI_ERR_IO`, within three rounds.

**Cause.** Each wrote a mark of its own, and one deleted another's draft as a lesser file.

**Fix.** The marks are gone. The one cataloguer takes all drops.

**Cost.** None.

**Test.** `mirrors/all_drop`, and `test_ranks_that_drop_one_name_together_all_succeed`, which holds them up on the disk.
