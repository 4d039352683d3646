# A report missed an alias in a dynamic window

**Found by** a tester (a model).

**How it showed.** Two ranks exposed one shared page, at least one of them by `MPI_Win_attach`. A dead origin's range there had flags 0 in place of `MPIX_RANGE_DIRECT`, so the rollback destroyed a later write through the other window.

| Cause | Fix | Test |
|---|---|---|
| A region that was attached during a survey counted as surveyed | A region stays unsurveyed until a survey has begun after it. This came with [the shared surveys](much_attached.md) | `reports/alias_in_survey` |
| Only a far write made the engine read the other ranks' logs of regions, and not one under `mpix_assert_no_outside_news` | A count that has reports to give of shared memory first has all of the machine's dynamic windows surveyed | `reports/attached_alias` |

The count could have started [the turns](../turns-of-aliases.md) instead. That would have taken the gates from the aliased windows of a job on one machine, for good.

**Cost.** Nothing while a window has no report. With one, a count on shared memory waits for a round of the machine's servers, and a survey of each rank whose regions have changed. That was not timed.

**A second form.** Before the turns began, an alias that was attached, detached and unmapped between two surveys was never seen (`reports/attached_alias-local-unmapped`). So every attachment now waits for the engine unless it is [known to be private](private_attach.md), from the start of the job.

**A third form,** which a tester (a model) found. The engine read the mappings through the rank's main thread. Once that has ended they are empty, which passed for a rank that shares nothing (`reports/attached_alias-orphaned`).
A survey now goes through a thread that lives, and one that fails does not count. That costs a system call for each survey.
Under the `/proc` of an outer PID namespace, the first fix could not find that thread, as another tester (a model) showed. It is now looked up under its process (`reports/alias_under_outer_proc`).

The wait is dear. In single runs, 100,000 pieces of shared memory took 8.1 s to attach in place of 0.2 s, and a private attachment 12 µs in place of 1.6 µs. Before Linux 6.11, memory from `malloc` costs as much as shared memory.
The way to win that back is to keep the descriptor for `PROCMAP_QUERY` open, and to write the mapping's file and offset in the log of regions. Nobody would then wait.
