# The key showed in Slurm's logs

**Found by** a tester (a model).

**How it showed.** Under `srun --mpi=pmi2`, each node's log had the job's key at the level `debug2`.

**Cause.** Task 0 published it through PMI as text.

**Fix.** Each node publishes a public key, and task 0 seals the job's key to each, with libsodium's sealed boxes.

**Cost, and what is left.** A second PMI fence at the start.

**Tests.** Case `launch/key_in_slurm_log`.
