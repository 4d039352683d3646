# Under `ulimit -f`, only a shared window's leader reuses its room

**Open.** Found by a tester of the epochs (a model).

**How it shows.** With one shared window of a fifth of the limit at a time, the third fails with `MPI_ERR_NO_MEM` if each has another rank 0.

**Cause.** The [list of freed room](file_limit_reuse.md) is private to the window's rank 0. By reading, that rank's death loses the room too.

**A fix, not tried.** Keep the list in the machine's shared page. It must then stay whole when a rank dies while changing it.

**Test.** `cases/epochs/file_limit_leaders`, which is expected to fail.
