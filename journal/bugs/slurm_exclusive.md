# With SLURM_EXCLUSIVE set, no job started

**Found by** a tester (a model).

**How it showed.** `srun` refused the agents' steps.

**Cause.** It reads the variable as `--exclusive`, which clashes with `--whole`.

**Fix.** The variable is hidden from that `srun`, like others that describe the user's tasks.

**Cost, and what is left.** None.

**Tests.** Case `launch/slurm_exclusive`.
