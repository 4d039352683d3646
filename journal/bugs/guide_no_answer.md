# The guide's survivor.c could succeed with no answer

Found by a tester of the calls (a model).

**How it showed.** Rank 0 died after the stations had posted. The job exited 0 and printed no mean, though the guide says that the loss of rank 0 ends the job.

**Cause.** Only an epoch noticed that loss, and the other ranks had none left.

**Fix.** The program agrees once more after printing, and aborts if rank 0 has failed.

**Test.** `guide/guide_no_answer`.
