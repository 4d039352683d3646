# A crashed rank gave status 0 in any program that used State

Found by a tester (a model).

**How it showed.** Rank 0 of a team died of `SIGSEGV` before it wrote the answer, and the job exited with 0. Without teams, three State calls turned 137 into 0 in the same way. It took an error handler, which every mpi4py script has.

**Cause.** There were two. The generator took every `MPIX_` call for evidence that the program deals with failures. That dates from when all such calls were about failures. And a team was excused by that evidence, while a member was not.

**Fix.** A routine now needs the mark `handles_failures` to count, so a new call counts only if somebody decides so. `MPIX_Checkpoint_drop` and `_sync` lack it too, since State programs make them.
In a team, as in a member, any death by a signal fails the attempt. The first change alone would have left every team exposed that runs the manual's ticket loop, which calls `MPIX_Win_reclaim_count`.

**Cost.** A job without teams whose takers outlive one another through a queue must now make a call for failures. A team can no longer survive `SIGSEGV` by shrinking. Both have upgrade steps.

**Tests.** `clients/team_crash_is_success`, `clients/python_lost_output-state`, and `launch/test_statuses.py`.
