# A partitioned send ignored deaths and revocation

**Found by** a tester of messages (a model).

**How it showed.** With a partition not yet ready, its wait never ended.

**Cause.** The sender learns of it only with its last partition.

**Fix.** It checks for itself whenever it is looked at. A later `MPI_Pready` does nothing.

**Cost.** None.

**Tests.** `cases/messages/partition_revoked`.
