# A stop started a finished team again, and cut its background step short

Found by a tester (a model).

**How it showed.** Finished teams were packing their results in the background when `mpiexec` got `SIGTERM`. In 16 of 48 jobs on 8 to 12 machines, a team started again on a spare, and overwrote its result. With `--timeout`, such steps were killed after 2 s. 0.6.0 did neither.

**Cause.** A stop warned every attempt, even one whose ranks had all ended. That attempt could no longer pass, so it ended at once, before the spare machines had closed their slots.

**Fix.** A stop does not warn an attempt on a machine where its ranks have ended, unless that host's processes had the signal. And a machine that knows of the stop starts no attempt anywhere.

**Cost.** A monitor that a finished team has left holds a stopped job for `--linger` or the grace, whichever ends first.

**Tests.** `teams/restart_after_sigterm`, `teams/timeout_cuts_step_short`.
