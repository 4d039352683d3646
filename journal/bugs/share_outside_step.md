# Under srun, Slurm did not count Tidelock's processes in the step

**Found by** a tester (a model), with `proctrack/linuxproc`.

**How it showed.** A respawned rank got no `SIGTERM` from `scancel`, so it did not save, and it outlived the job. A suspension stopped the ranks and not the engines, which then reclaimed their locks.

**Cause.** That plugin takes the descendants of `slurmstepd` for the step, and a node's launcher was an orphan.

**Fix.** The node's first task starts it as a sibling, with `CLONE_PARENT`. As the task's child it would have hung a program that waits for all its children, and left the step at that rank's death.

**Cost, and what is left.** Slurm now kills the launcher once all the node's tasks are dead, as it does with cgroups. Behind a wrapper, the launcher is that wrapper's child, and an orphan once it ends. `proctrack/pgid` never counts it. Neither that plugin nor cgroups were tried.

**Test.** Case `slurm/srun_in_step`.
