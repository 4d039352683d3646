# Without mpiexec, a job passed a short time limit

**Found by** a tester (a model). With `--timeout 12` it computed for 30 s.

**Cause.** The agents warned at half the limit and then waited the whole grace, since only `mpiexec` ended a job that had saved.

**Fix.** The engines end it, and `mpiexec` and the agents take their deadline from one function.

**Cost.** None.

**Tests.** `cases/operator/orphan_passes_timeout`.
