# Under srun, one node's failure held the others

**Found by** a tester (a model).

**How it showed.** A node found its `--port` taken, or could not make the checkpoint folder. The others waited until `--start-timeout`.

**Cause.** Both were tried after the tasks had last heard from each other.

**Fix.** Both are tried before the first PMI fence, where a task can still publish its failure.

A node that did not share the folder still waited, since it could not tell that from a first node that is late. After the second fence it can: it now looks for the first node's file, and publishes the result.

**Cost.** A third fence in jobs with a checkpoint folder. It was not timed.

**Tests.** Cases `slurm/taken_port` and `srun_surroundings`.
