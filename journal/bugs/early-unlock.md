# MPIX_Win_unlock_begin let an outer lock go before the inner one was granted

**Found by** a tester of the core (a model).

**How it showed.** A rank moved money between two accounts under both locks, and began both unlocks. An auditor that held both locks saw the debit without the credit. No fault was needed.

**Cause.** Both unlock calls forgot the thread's pending grant, which is right only for the one that goes on to wait.

**Fix.** The grant stays pending. Only a new lazy lock does not wait for an epoch whose unlock has begun, since that overlap is the call's purpose. The new epoch remembers
what it overtook, and the next call of any other kind waits for the whole chain.

**Other ways.** Making the new lock wait too is simpler, and makes the call useless: the ensemble's halo epochs would take a round trip each.
So two epochs that overlap in this way are still granted in either order, as the manual says.

**Cost.** The first `MPI_Win_unlock` of such a series waits for all of its grants.

**Test.** `epochs/early_unlock`.
