# 143 in place of 75 when a job ended as soon as it was signalled

**Found by** a tester (a model), before any release had it. `SIGTERM` reached every process while `./model && post` was in `post`. The job gave 143, so its script did not submit it again.

**Cause.** Since [the engines decide a stop](../one-stop.md), `mpiexec` said 75 by itself only when the grace ran out. Here the last script died at once, and the job was over before any engine had spoken.

**Fix.** `mpiexec` applies the same rule however the job ends: one that it has warned, and that makes State or Queue calls, has work left.

**Cost.** None.

**What is left.** With `--self`, no `mpiexec` can tell by itself that all hosts had the signal. The same job on three hosts gave 143 in 3 of 3 runs, as it did in 0.6.0. A warned host would have to hold back its end until the stop is decided. That is a race, so no case is listed for it.

**Test.** `cases/lab/late_signal_status`.
