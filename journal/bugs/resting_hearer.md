# After a death, an agreement waited for a rank that had returned from it

Found by a tester (a model).

**How it showed.** A rank's parent in the tree died between the two sweeps. The rank then waited for as long as the root computed.

**Cause.** It voted again to the root, whose library answers only inside an MPI call.

**Fix.** [Each rank's engine keeps its latest result](../../docs/internals/message-design.md#agreements), and answers in its place. The engine falls silent before it announces that rank's death. Otherwise a member that had yet to hear of the death could get a result that the others had already replaced.

| Other way, on paper | Why not |
|---|---|
| More sweeps | A death in the last sweep leaves the same wait |
| Return only once the children have acknowledged | Two deaths in a line bring the wait back, and a parent would wait for a child that computes during `MPIX_Comm_iagree` |
| Engines broadcast every result | It wakes all machines of the communicator in each constructor, and a root's dying machine could still tell only some |
| A thread in each rank | Every call would need a lock, and a stopped rank would still hold the others up |
| Give the engine a result only after a failure | The rank may have returned before the failure |

`MPIX_Comm_replace` and `MPIX_Comm_spare` have a protocol of their own, which [was fixed later](last_round.md).

**Cost.** In a communicator of three or more, each agreement adds a record to the rank's outbox. The engine holds a copy of each communicator's latest result for each rank. `MPIX_Comm_agree` among three ranks took 2.2 µs in place of 1.8 on one machine, and 18.5 in place of 16.1 on three. Those are medians of three alternating runs on a busy host.
The first form took 5.3 and 29 µs, because the record kept the worker polling and ended the series of early copies.

**Tests.** `tests/spawning/test_agreement.py`; `Consensus.NobodyWaitsForAMemberThatHasReturned`, in which members read nothing after their last round.
