# A shrunken group of the example replaced a whole group's save

**Found by** a tester (a model).

**How it showed.** One rank died while the job stopped for `SIGTERM`. The member's save on disk went from step 1868 to step 4, for three ranks.

**Cause.** `SIGTERM` closes the slots, so the group shrank and started again. It then saved under the member's one name.

**Fix.** A group that finds another size's tiles saves its own under a second name, with its size in it, and drops that once the result is saved.

At first such a group saved nothing. A tester (a model) showed two faults of that. The group went back to step 0 at its next loss, and a smaller group that a new round had formed did not count as shrunken, and still replaced the save.

Comparing steps was rejected: a restore that gives `MPI_ERR_SIZE` gives no step, and the next job could not use the smaller group's tiles anyway.

**Cost.** One more restore for such a group. If a group of yet another size finishes the member, the second name stays.

**Tests.** `machines/stop_undoes_member`, `shrunk_never_saves` and `smaller_round`.
