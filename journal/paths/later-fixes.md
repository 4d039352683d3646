# Fixes that are not yet on main

[later-fixes.patch](later-fixes.patch) turns `aa3b09bd`, which passed CI's script, into `453e4f6a`, which failed it. The hashes that its journal entries name after `aa3b09bd` are not in this history.

    git checkout aa3b09bd -- README.md
    git apply --index journal/paths/later-fixes.patch
    git rm journal/paths/later-fixes.*

## Why it is not applied

`test_a_deadlock_with_an_overtaken_rank_ends[apart]` failed under the sanitizers. The paused rank's lock at rank 3 was reclaimed after 3.0 s, so rank 2's flush gave `MPIX_ERR_LOCK_RECLAIMED` where the test expects success.
That looks like a race between the end of the pause and that flush. It was not traced, and may be on main too.

The patch also marks `test_the_news_of_a_death_waits_for_no_probe` so that neither result fails. That test failed 2 of 15 runs there: once by waits of 0.6 s, and once by a failed status after all the work was done. Main may have both faults.

## What main has without it

Testers (models) found these regressions of main's own fixes. The patch has their cases and journal entries.

| Area | Fault on main | In the patch |
|---|---|---|
| Ensembles | A model under `setsid` is done with no result. `--check '! ./script'` passes, since the script is not found | Fixed |
| Ensembles | Output past `ulimit -f`, or a check that moves its folder, closes machines. A slow monitor, or a blank before the prepare command, fails a member. 256 slots need over 4,096 descriptors | Fixed |
| Ensembles | Members of one second keep slots 76% busy, where the manual says 96% | Open, and the figure is corrected |
| Links | A sick host keeps its lock for as long as others fill its target's link | Fixed |
| Links | A sick host's own bulk excuses it for minutes | Open |
| Input | `mpiexec` swallows a socket's input, and hangs if rank 0 enlarges its pipe | Fixed |
| Python | Compiled code's calls take the GIL, and can deadlock or crawl. A raised threshold stops the collector. `MPI.Finalize` does nothing after a console's exception. A probe raises after another rank's `sys.exit` | Fixed |
| Python | A reduction whose operation raises hangs | Open |
| Calls | With no memory for many small messages, a send ends the rank. A second thread's `exec` goes unnoticed. `mpifort` refuses a wait in a finalizer | Fixed |
| Reports | `MPIX_Win_repaired` succeeds across a cut that leaves its report | Kept, with the reason |

The patch also fixes these older bugs, which main has with no test:

- A restored backup of a running ensemble has done members without results. A member whose script does not wait for its model is done.
- Under `srun`, a last save that finds the disk full is lost with status 0. A job whose folder was replaced by a backup overwrites the next job's save. A job that restores can lose its folder.
- The healthy host with a full link can be expelled in place of a sick one.
- A rank that dies in `MPI_Finalize` under a script hangs the job. `--leave-slow` can leave a run idle.
- `real :: x = 0` silences `mpifort`'s check.

It fixes the `ensemble/` and `machines/` cases of `tests/cases/open` too, except `late_substitute-paused`. It raises an ensemble's folder to version 2, and has the timings of all the fixes, the testers' record and the journal's index.
