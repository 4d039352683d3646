# `MPIX_Win_await_origins` waited for ever for an origin that had given up

**Found by** a tester (a model), in a ring whose ranks finalize at their first error.

**Cause and fix.** It was the one wait for named ranks that had no `FinalizeProbe`. It now has, and gives `MPI_ERR_OTHER` after about 3 s, as a receive does.

**Cost.** One test of a flag before each sleep.

**Test.** `waits/origin_gives_up`.
