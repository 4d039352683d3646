# A shrunken group of the example replaced a whole group's save

**Found by** a tester (a model).

**How it showed.** One rank died while the job stopped for `SIGTERM`. The member's save on disk went from step 1868 to step 4, for three ranks.

**Cause.** `SIGTERM` closes the slots, so the group shrank and started again. It then saved under the member's one name.

**Fix.** In a job with a folder, a group that has shrunk and has found another size's tiles saves none of its own for that member. Its result still replaces them.

Comparing steps was rejected: a restore that gives `MPI_ERR_SIZE` gives no step, and the next job could not use the smaller group's tiles anyway.

**Cost.** Such a group starts again from step 0 at a further loss or move.

**Test.** `machines/stop_undoes_member`.
