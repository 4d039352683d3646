# A team hung if only its first rank made the Queue calls

Found by a tester (a model).

**Cause.** `MPIX_Queue_done` gave up the task's offered save at rank 0 alone. If that word passed another member's joining, the registrar began a new call, which waited for rank 0 for ever.

**Fix.** A save is given up only if all of its members are in the call. Otherwise the taker waits for its result, and keeps its part until a meeting shows that all have theirs. So a lone taker's `MPIX_Queue_done` can take as long as a save. Besides, an offer now [returns only once all have joined](offer_after_save.md).

**Test.** `state/leader_takes_tasks`, which saves every offer of many short tasks. It hung in 7 of 7 runs before. `CheckpointState.AnOfferIsInLineOnceItsRanksGoOn` forces the late joining.
