# A job that a rank submitted from the login node ran one rank

**Found by** a tester (a model).

**How it showed.** A rank outside any allocation ran `sbatch`. That job's `mpiexec` silently started 1 rank of 4.

**Cause.** [The earlier fix](resubmitted.md) compared the job with the rank's, and such a rank named none.

**Fix.** It names `none`. `MPI_Init` takes a differing job for a new one only in a process that Slurm has started, so a script that merely sets `SLURM_JOB_ID` stays a rank.

**What failed.** A tester (a model) hid the id from `mpiexec` in a batch job, and gave it to the ranks with `-x`. Each then ran alone. The name is now taken after `-x`, and a process that still has its job's descriptors is always a rank.

**Cost, and what is left.** None known.

**Tests.** `slurm/submitted_from_outside` and `hidden_job_id`.
