# The manual said that `MPI_Win_get_info` shows a key as it was given

**Found by** a tester (a model): `mpix_late_unlocks` came back `false` on one host.

**Cause and fix.** It shows keys as they are in force, as the standard allows, and the released example relies on that. The manual now says so. No code changed, so there is no test.
