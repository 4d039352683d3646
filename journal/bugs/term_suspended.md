# SIGTERM killed stopped ranks, which could not save

Found by a tester of the launcher (a model).

**How it showed.** `SIGTERM` to a job with a stopped rank or machine, or to the agents of one that Ctrl-Z had suspended, killed those ranks with `SIGKILL`. Stopped agents were woken only when the 25 s were over.

**Cause.** A warning treated what was stopped as an abort does.

**Fix.** A warning or an eviction resumes the machine, which is not suspended again, and `mpiexec` wakes its local agents. A machine that may have been expelled is still killed ([stale_save.md](stale_save.md)), and so is a rank that a debugger or a freezer holds.

**Cost, and what is left.** Every rank gets a `SIGCONT` before its `SIGTERM`, as under Slurm. A stopped `mpiexec` that alone gets `SIGTERM` acts only once it is resumed, like any process.

**Test.** `test_stopped_ranks_are_resumed_to_save` in `tests/launch`.
