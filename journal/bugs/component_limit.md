# A heterogeneous job with unequal time limits loses its last save

**Found by** a tester (a model), in 4 runs of 4. With equal limits all ranks saved.

**Cause.** At the first component's limit, Slurm signals the whole batch step. An `srun` of another component answers `SIGTERM` by killing its step. Plain `srun` does the same.

**Fix.** None was tried. It is listed as a limit of Slurm's.

**Test.** `slurm/component_limit` is expected to fail. It holds with `control`, in which both components reach their limit.
