# `tidelock save` said "saved" when the saver had died

Found by a tester (a model).

**Cause.** The pacer forgot a rank's debts when it ended, and the command took a machine that had gone for one that owed nothing.

**Fix.** The debt of a rank that ends without `MPI_Finalize` stays, and is marked. The command also remembers what each machine owed when it last answered. It exits with 1 for either, unless the job has finished with 0. A stop names such debts too.

**Tests.** `operator/save_says_saved`, with and without teams, and `CheckpointPacer.KeepsTheDebtOfARankThatDies`.
