# Under srun, a survived death gives a status other than 0

**Found by** a model, when [starting with srun](../srun.md) was built. It is open.

**Cause.** `srun` exits with the highest status of its tasks, and the dead rank is one. It also ends the whole step when a node reboots.

**What a fix would take.** The task would have to be a parent of the rank, and `MPI_Init` cannot fork a program that may have threads. `mpiexec` has neither fault.

**Tried, and not kept.** A preloaded constructor forked before `main`, and the parent exited with 0 if a signal killed the child. The case then held, but a job whose ranks were all killed also gave 0.
So the parent needs the job's status, over a socket that only `MPI_Init` makes. Every program that links the library would also run with another process id than its task's, and Python loads it too late.

**Test.** Case `slurm/srun_survived` is expected to fail.
