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

**The test could pass by chance.** It gave the leader 2 s to reserve the spare, and a tester (a model) saw it pass with the leader delayed by 8 s. The driver now has 100 synchronous sends answered by each rank from within its call, and asks the engine between them. With that delay it now fails as expected. `recovery/stale_held` had the same sleeps, and got the same cure.
