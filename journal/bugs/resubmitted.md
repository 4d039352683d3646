# A submitted job trusted the variables of its submitter

**Found by** a tester (a model).

**How it showed.** Rank 0 ran `sbatch`. The new job had 6 tasks, but its `mpiexec` silently ran 1 rank. A job that a heterogeneous job had submitted looked for that job's nodes.

**Cause.** `sbatch` passes on the whole environment, and Slurm replaces only what it sets for the new job.

**Fix.** A rank's variables count only in the Slurm job that `TIDELOCK_SLURM_STEP` names, both for `mpiexec` and for `MPI_Init`. Those of a heterogeneous allocation count only if one of its components is this job, and are otherwise hidden from the agents' `srun`. Ranks no longer get the `SLURM_NTASKS_PER_NODE=1` of their agent's step.

**Other ways.** Ignoring the stale components in `mpiexec` alone was not enough: `srun` reads them too, and refused to start.

**Cost, and what is left.** None known.

**Tests.** Cases `launch/resubmitted` and `resubmitted_mixed`.
