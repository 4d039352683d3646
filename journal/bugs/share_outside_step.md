# Under srun, Slurm did not count Tidelock's processes in the step

**Found by** a tester (a model), with `proctrack/linuxproc`.

**How it showed.** A respawned rank got no `SIGTERM` from `scancel`, so it did not save, and it outlived the job. A suspension stopped the ranks and not the engines, which then reclaimed their locks.

**Cause.** That plugin takes the descendants of `slurmstepd` for the step, and a node's launcher was an orphan.

**Tried, and undone** (`1c081b0f`). The node's first task started it as a sibling, with `CLONE_PARENT`, and both forms held. But Slurm then killed the launcher once all the node's tasks were dead. A tester (a model) found that with one task to a node, a single death lost the machine and the respawn. And a plain `scancel` lost the last save, which was still on its way to the disk. Sites with cgroups may have both faults in any case.
As the task's child, it would hang a program that waits for all its children, and leave the step at that rank's death. With `proctrack/cgroup`, `scancel` [did lose the save](srun_cancelled.md).

**Tests.** Both forms of `slurm/srun_in_step` are expected to fail. `slurm/srun_lone_task` shows what the attempt broke.
