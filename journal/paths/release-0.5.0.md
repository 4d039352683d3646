# Release 0.5.0, as a patch

[The patch](release-0.5.0.patch) holds the commits from `051b1842` to `fe72c465`. Apply it with `git am --keep-cr journal/paths/release-0.5.0.patch`, and then delete it and this file.

It is not applied because `.ci/run` failed one test at `fe72c465`, and no time was left for a fix and another run. In `network/busy_host-put`, a healthy host was expelled while the job's own traffic filled its link of 2 Mbit/s. The cause is not known.
The fault is older than the patch. In 96 runs side by side, that case failed 7 of 48 times at `051b1842`, and 2 of 48 at `fe72c465`.

**Until it is applied, these faults remain,** and the README lists only the second:

- Two threads insert into one table of serial numbers. That crashed an engine in a job of 138 machines.
- A dead rank's delayed put can replace a write of a shared epoch that is still open.
- It can also replace the write of a rank that learned of the death from the kernel, as by `flock`.
- The plain demo deletes subfolders of a folder that it is given.

The patch fixes those. It also has the rewritten manual, smaller saves, current figures, and the journal of the runs with up to 65,536 ranks.

With or without it, a dead rank's put can replace a write through another window over the same bytes.
And if an attempt's first machine crashes within milliseconds of starting its ranks, `TIDELOCK_PREVIOUS` can skip that attempt. That has no test that is expected to fail.
