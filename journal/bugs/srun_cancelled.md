# Under srun, scancel lost a save that was on its way to the disk

**Found by** a model, from [a tester's lead](share_outside_step.md), on Slurm 22.05 with `proctrack/cgroup`.

**How it showed.** `srun` started a program that does not catch `SIGTERM`. After `scancel`, the folder had the save before the last, and nothing said so. The status was 143.

**Cause.** Slurm kills the whole cgroup once a node's tasks have ended. A task stays after `exit`, but not after a signal.

**Fix.** At a save, a task of `srun` that has no handler for `SIGTERM` gets one. It becomes `mpiexec --srun-stay`, as at `exit`, and the engine counts the rank as killed by that signal.
It is not set in `MPI_Init`, where a program that sets its own handler later would find it. If a later handler calls it, it does nothing.

**What the fix brought out.** Two older faults then struck every program that saves, where they had needed one that calls `exit` without `MPI_Finalize`.

- A tester (a model) found that an abort or `--timeout` then crashed the engines. The dismissed task's proxy exited after the engine had been destroyed, and the supervisor used the engine's poller. It now only lets go of the task.
- By reading, the engine's watch for ranks that have called `exec` could kill the task before that had said that it was staying. With the task held up for 2 s, that lost the save. A task that runs `mpiexec` is now spared.

**Cost, and what is left.** One `sigaction` for each save under `srun`. `srun` reports the exit code 143 in place of the signal, and `--kill-on-bad-exit` acts on it only when the job is over.
A task that Slurm sees end still takes its node along: a wrapper script that the signal kills, or a handler that calls `_exit` or raises the signal again.

**Test.** Cases `checkpoints/srun_abort_after_save` and `srun_cancelled`. In the latter a PID namespace stands in for the cgroup. With real cgroups, one run lost the save before the fix, and two kept it afterwards.
`srun_wrapper_cancelled` shows the loss behind a wrapper script, and is expected to fail. It holds if the script uses `exec`.
