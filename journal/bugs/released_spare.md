# A spare stays held by a dead leader while that group's survivors compute

It is **open**. No data is lost, and no answer is wrong.

**Found by** a tester (a model).

**How it shows.** A group's leader reserves a spare and dies. The survivors return from `MPIX_Comm_replace` without that spare, before it has asked them what came of the attempt. Another group that needs the spare then waits for the next MPI call of one of them (`recovery/released_spare`).

**Cause.** [An engine answers in its rank's place](last_round.md) only with the plan that won. A release comes from the rank itself.

**No fix was tried in code.**

| Way, on paper | Why not |
|---|---|
| Let a later round's result count as a release | A rank may call again on the same communicator. A spare that the earlier plan named would then never join |
| Keep one result for each call, and let the spare ask by the call's first round | It mends the test. But a spare turns first to those reserved before it, which may have joined another group and have nothing to keep |
