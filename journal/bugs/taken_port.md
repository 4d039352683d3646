# Under srun, one node's failure held the others

**Found by** a tester (a model).

**How it showed.** A node found its `--port` taken, or could not make the checkpoint folder. The others waited until `--start-timeout`.

**Cause.** Both were tried after the tasks had last heard from each other.

**Fix.** Both are tried before the first PMI fence, where a task can still publish its failure.

**Cost, and what is left.** A node that does not share the folder still waits until `--start-timeout`.

**Tests.** Case `slurm/taken_port`.
