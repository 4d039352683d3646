# Under srun, scancel lost a save that was on its way to the disk

**Found by** a model, from [a tester's lead](share_outside_step.md), on Slurm 22.05 with `proctrack/cgroup`.

**How it showed.** `srun` started a program that does not catch `SIGTERM`. After `scancel`, the folder had the save before the last, and nothing said so. The status was 143.

**Cause.** Slurm kills the whole cgroup once a node's tasks have ended. A task stays after `exit`, but not after a signal.

**Fix.** At a save, a task of `srun` that has no handler for `SIGTERM` gets one. It becomes `mpiexec --srun-stay`, as at `exit`, and the engine counts the rank as killed by that signal.
It is not set in `MPI_Init`, where a program that sets its own handler later would find it. If a later handler calls it, it does nothing.

**Cost, and what is left.** One `sigaction` for each save under `srun`. `srun` reports the exit code 143 in place of the signal.
A task that Slurm sees end still takes its node along: a wrapper script that the signal kills, or a handler that calls `_exit` or raises the signal again.

**Test.** Case `checkpoints/srun_cancelled`, where a PID namespace stands in for the cgroup. With real cgroups, one run lost the save before the fix, and two kept it afterwards.
