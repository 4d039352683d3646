# Under `srun`, `_exit(0)` after `MPI_Finalize` lost the last save

**Found by** a tester (a model).

**How it showed.** With a stand-in for Slurm's control groups, the job exited with 0, and the folder had nothing.

**Cause.** A task stayed for the last writes only through an exit handler, and Slurm kills the engine with its node's tasks.

**Fix.** In `MPI_Finalize`, the first surviving rank of each group syncs the names that the group has saved. No rank leaves before it has.

**Not chosen.** Holding the ranks until the job's own last writes would hold them until every spawned world had ended.

**Cost.** Under `srun`, the last writes no longer overlap with what the program does after `MPI_Finalize`. If they fail, that rank exits with 1 at the end of `MPI_Finalize`, and does not run the rest of its program. The first version left that to the job's status, and a tester (a model) showed that `_exit(0)` then hid a full disk.

**Test.** `checkpoints/srun_quick_exit`, also with `full`.
