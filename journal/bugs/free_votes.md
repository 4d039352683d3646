# `MPI_Comm_free` voted yes in the others' agreement

**Found by** a tester (a model).

**How it showed.** A rank gave up and freed its communicator. The others' `MPIX_Comm_agree` succeeded with every flag set, and their shrink and duplicate included that rank.

**Cause.** Freeing joins one last round of each series with an empty ballot. That counted for whatever call the others made in the round.

**Fix.** The last ballot lists its voter as closed. A call treats closed members as absent, like those in `MPI_Finalize`. A closed member votes again in each round, until every survivor has closed. Only that decision is empty, so a member that has forgotten the series can still repeat it.

**Other ways.** Leaving the series at once would save the later votes. But the member may hold the only copy of the last decision, and the rules take only failed members out of the tree.

**Cost.** A ballot's head grew from 40 to 48 bytes, and a closing vote takes 4 bytes for each member below it.

**Tests.** `messages/free_votes`, whose others make two calls after the free.
