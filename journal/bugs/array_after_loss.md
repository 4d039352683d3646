# After a loss, mpiexec did not start in an array's last task

**Found by** a tester (a model).

**How it showed.** It tried to start on the lost node, and exited with 1. So did one whose heterogeneous allocation had lost a whole component.

**Cause.** The last task has the id of the whole array, so `scontrol` printed every task's record, and all their nodes counted as present. A component that has ended keeps its list of nodes.

**Fix.** Only the job's own record is read, for GPUs too. One that has ended has no nodes.

**Cost.** None.

**Tests.** `slurm/array_after_loss` and its form `component`. Both fail without the fix.
