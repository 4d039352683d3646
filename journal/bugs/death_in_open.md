# Rank 0's death in `MPI_File_open` was reported as another file

**Found by** a tester (a model).

**How it showed.** The survivors got `MPI_ERR_NOT_SAME`. A program that recovers only from `MPIX_ERR_PROC_FAILED` lost its run.

**Cause.** They know rank 0's file by its lock on it, which died with it. The call's closing agreement found the death, but the earlier error was kept.

**Fix.** A missing rank or a revocation that this agreement finds takes the place of `MPI_ERR_NOT_SAME`. Other errors stay, since they do not depend on rank 0's being there.

**Cost.** None.

**Tests.** `files/death_in_open`.
