# SIGTERM by name

Found by a tester of the launcher (a model).

**How it showed.** After `pkill -f mpiexec` no rank was signalled, and all were killed 25 s later without having saved.

**Cause.** An agent that had had `SIGTERM` assumed that its ranks had too, as under a scheduler. But agents have `mpiexec`'s command line, and ranks do not.

**Fix.** The agent passes the signal on after 5 s, unless [the ranks have had it](long_save.md).

Under Slurm the same command also picked `srun`, whose arguments named `mpiexec` and which kills its step on `SIGTERM`. It is now given the program's other name, `mpirun`.

**Cost.** A pattern that matches `srun` in another way, such as `tidelock`, still kills the step.

**Tests.** Cases `operator/term_by_name`, `slurm_by_name`, `tomorrow/wall_time`.
