# Under srun, a task without standard input failed a finished job

**Found by** a tester (a model).

**How it showed.** `./model <&-` gave the right answer, and then status 1.

**Cause.** The task's socket became descriptor 0. Copying it there for the last `exec` did nothing, so that closed it.

**Fix.** The socket is kept above the standard descriptors.

**Cost.** None in other tasks.

**Test.** Case `slurm/srun_surroundings` with `closed`.
