# Under srun, a survived death gives a status other than 0

**Found by** a model, when [starting with srun](../srun.md) was built. It is open.

**Cause.** `srun` exits with the highest status of its tasks, and the dead rank is one. It also ends the whole step when a node reboots.

**What a fix would take.** The task would have to be a parent of the rank, so `MPI_Init` would have to fork a program that may have threads, and change its process id. That was not tried. `mpiexec` has neither fault.

**Test.** Case `slurm/srun_survived` is expected to fail.
