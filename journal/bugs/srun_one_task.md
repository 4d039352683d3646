# A step of one task ignored its options

**Found by** a tester (a model).

**How it showed.** With `--checkpoint-dir` in `TIDELOCK_SRUN_OPTIONS`, `srun -n 1` saved nothing to disk, and exited with 0.

**Cause.** A single task ran as a program with no launcher, which reads no options.

**Fix.** A task joins its step whenever the variable is set. If srun offers no PMI-2, `MPI_Init` fails and says so.

**Cost, and what is left.** While the variable is set, a step of one task needs `--mpi=pmi2`, and can run only one MPI program.

**Tests.** Case `launch/srun_one_task`.
