# `MPI_Win_lock_all` on a mirrored window guarded no file

**Found by** a tester (a model), in 14 runs of 14 with a cut or paused machine.

**Cause.** That kind of lock is confirmed with the window's arbiter. A mirrored window has none that its users share, so the rank's own engine always said yes.

**Fix.** There it is a shared lock on the one target, and is confirmed as such, with `MPI_MODE_NOCHECK` too.

**Cost.** A file change under it asks the window's host.

**Test.** `clients/mirrored_lock_all_file`.
