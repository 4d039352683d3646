# MPIX_Win_unlock_begin let an outer lock go before the inner one was granted

**Found by** a tester of the core (a model).

**How it showed.** A rank moved money between two accounts under both locks, and began both unlocks. An auditor that held both locks saw the debit without the credit. No fault was needed.

**Cause.** Both unlock calls forgot the thread's pending grant, which is right only for the one that goes on to wait.

**Fix.** The grant stays pending, and the next call on another target waits for it, as after any lock.

**What failed.** To keep the overlap that the call was made for, I first let a new lock overtake an epoch whose unlock had begun, and remembered the chain for later calls.
A tester of the fixes (a model) deadlocked that within minutes: the rank was granted B, and then waited for A, whose holder wanted B, though both took A before B.
No choice of which later calls wait can mend it, since the rank must unlock A in the end, and may still hold B then. So I deleted the chain.

**Cost.** Epochs that are opened one after another take a round trip each. Only unlocks of locks that are already held overlap. I had expected that to hurt the ensemble badly,
but with all the other fixes it runs at 0.89 of its old rate with a core for each rank, and 1.00 with four ranks on a core ([the timings](../cost-of-the-fixes.md)).
That is over loopback. A real network, with longer round trips, was not measured.

**Tests.** `epochs/early_unlock` and `epochs/overtaker_deadlock`.
