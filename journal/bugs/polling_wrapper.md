# Polling wrapper

Found by a tester of the launcher (a model).

**How it showed.** A rank's `exit(7)`, under a wrapper that reaped it late, became "killed by signal 9" and status 0.

**Cause.** A pidfd has no status before the reaping, so one was invented.

**Fix.** The zombie's status is read from /proc. If one still has to be guessed, a wrapper's later exit with 1 to 127 fails the job.

**Cost, and what is left.** That fallback, for kernels before 6.15, has no test, and with `--self` it reaches only that host's launcher.

**Tests.** Case `operator/polling_wrapper`.
