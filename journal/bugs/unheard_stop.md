# Unheard stop

Found by a tester of the launcher (a model).

**How it showed.** `tidelock stop` reported success while the majority ran on, and `mpiexec` never exited after a stop that reached only a minority.

**Cause.** A dial that failed at once counted as heard. An agent that killed its engine dropped the order's verdict.

**Fix.** Only a refusal or a close counts as gone, and an unheard majority gives status 1. The agent passes the verdict to the launcher, which imposes it.

**Cost, and what is left.** Nothing.

**Tests.** Cases `operator/stop_unheard`, `stop_hangs`.
