# A heterogeneous job with unequal time limits loses its last save

**Found by** a tester (a model), in 4 runs of 4. With equal limits all ranks saved.

**Cause.** At the first component's limit, Slurm signals the whole batch step. An `srun` of another component answers `SIGTERM` by killing its step. Plain `srun` does the same.

**Fix.** None was tried. It is listed as a limit of Slurm's, and has no test.
