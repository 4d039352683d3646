# Under proctrack/pgid, Slurm's signals missed the ranks

**Found by** a tester (a model).

**How it showed.** `scancel --signal=USR1` reached no rank. A suspension stopped only one of two machines, and the run was lost.

**Cause.** Such a site signals only the task's process group. The engine has a group of its own, and the agent blocked those signals without passing them on.

**Fix.** `mpiexec` reads `ProctrackType` from `scontrol show config`. At such a site each agent passes the signals on. It also suspends its machine at the `SIGTSTP` that Slurm sends before `SIGSTOP`, and resumes it at `SIGCONT`.

**Not chosen.** To pass them on always would give ranks two at other sites. A witness, as for `SIGTERM`, would have to guess how long Slurm takes to reach all of a step's processes.

**Cost.** One more query of the controller when a job starts in an allocation. It was not timed. The plan has a new field, so a host cannot join a job of an earlier build.
A job that `srun` starts directly is [not helped](share_outside_step.md).

**Test.** Both forms of `slurm/pgid_site`. With that plugin, `scancel_signal` and `suspended_allocation` also held once each, and so did a suspension under `sbatch`.
