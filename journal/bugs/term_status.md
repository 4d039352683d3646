# A suspended job that SIGTERM cut short exited 0

Found by a tester of the launcher's fixes (a model). It came with the fix in [term_suspended.md](term_suspended.md), and was in no release.

**How it showed.** Ctrl-Z, `pkill -f mpiexec`, and `fg` after the ranks had saved and exited. The status was 0, not 143.

**Cause.** The resumed `mpiexec` read the agents' results before its pending signal, which then came too late to count.

**Fix.** After a suspension it takes its pending signals first.

**Test.** `operator/term_status`.
