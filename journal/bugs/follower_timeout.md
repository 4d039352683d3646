# A suspension counted against --timeout

Found by a tester of the launcher (a model).

**How it showed.** Ctrl-Z to one `--self` launcher for longer than `--timeout` ended the job with 124.

**Cause.** The other hosts' agents suspend their machines, but their launchers run on, and each counted its own running time.

**Fix.** The agent tells its launcher while it follows another's suspension, and that time is left out.

**Cost, and what is left.** None known.

**Tests.** Case `operator/follower_timeout`.
