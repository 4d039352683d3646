# Slurm's drain of an added node was missed

**Found by** a tester (a model).

**How it showed.** After one refused `tidelock add`, the job did not drain the next node that was added.

**Cause.** The place in the launcher's plan was taken for the machine's number.

**Fix.** `Plan::id_at` gives the number, and hosts that never joined are skipped.

**Cost, and what is left.** None.

**Tests.** Case `launch/added_node_drains`.
