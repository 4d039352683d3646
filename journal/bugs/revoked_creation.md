# Making a window hung during a revocation

**Found by** a tester of answers (a model).

**How it showed.** `MPI_Win_allocate` never returned at some ranks.

**Cause.** The window's duplicate of the communicator reached some ranks only. These waited on it for the others, and the program had no handle with which to revoke it.

**Fix.** `Newborn` passes the parent's revocation on to the duplicate until the closing vote. A rank that votes no knows the outcome, and stops waiting. One that votes yes has finished a reduction with everybody, so it knows that all will vote, and waits.

The first sketch let every rank stop waiting. Then some get a revoked window and others an error, and a revocation just after the call at one rank spoils the window of a slower one.

**Cost.** An agreement that some ranks never join stays in memory, once for each such revocation.

**Tests.** `cases/answers/revoked_creation`.
