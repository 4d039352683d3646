# Waits for silent machines added up

**Found by** the simulator's scenario `in-a-row`. Three power losses, 3 s apart, held a call up for 9.5 s.

**Cause.** We had written that each holder costs 3.5 s. The trace shows only one holder. The other two were waiters, and each stood at the head of the queue until its machine was found unreachable.

**Fix.** Waiters that have sat through one silence or pause are granted only after a fresh answer from their machine. If the first gives none, all are asked at once. After 0.6 s, those that answered go ahead.

| Other way | Why not |
|---|---|
| Always pass a waiter that does not answer | A harmless pause would change the order of the queue |
| Grant to whoever answers first | So would every single fault |
| Wait a whole lease, and ask only once | Built first. A machine that failed during that wait was granted, and losses 2 s apart took 7.4 s |

The longest calls in the simulator, in seconds:

| Losses are apart by | 0.2 | 0.5 | 1 | 2 | 3 |
|---|--:|--:|--:|--:|--:|
| 3 of 6 machines, 23 seeds | 4.0 | 4.5 | 4.2 | 4.7 | 4.2 |
| 30 of 70 machines, 2 seeds | 6.6 | 5.0 | 5.4 | 5.9 | 4.2 |

**What is left.** A machine that falls silent after its answer still gets the lock, and then costs 3.6 s, since a holder must survive a pause of 2 s. That lock is free within 5 s of its own fault. A long series of losses can also take several rounds of 0.6 s.
A tester (a model) showed that `MPI_Win_lock_all` behind three cut hosts took 6.2 s. That is **open**. Each silent waiter holds the exclusive intent, which must survive a pause of 2 s just as a lock does. In the simulator, three losses 3 s apart hold such a call for 9.5 s.
`test_silent_waiters_hold_no_call_up_for_over_5_s` is expected to fail for that, and for 30 losses among 70 machines.

**Paused waiters** added up too, to 8.1 s, as the same tester showed. Their machines answered, and told of a stop only after 3 s. An engine now tells a rank's targets as soon as it stops, and such a waiter counts as giving no answer. It loses nothing by that unless the queue has just sat through a fault.
That costs a record to each machine that the rank has used, at each stop and each resumption, in jobs that have a window's handler.

A tester (a model) found that this also held back a stopped reader in a queue of readers. A later reader then waited 2.3 s with no holder, and the stopped one lost its lock. So a stop now counts only if one of those who sat through the fault wants the lock exclusively.

**Cost.** One comparison for each grant, and one round trip after a reclaim.

**Tests.** `test_faults_in_a_row_hold_no_call_up_for_over_5_s`. `epochs/in_a_row-stop` has the paused waiters, and `epochs/stopped_reader` the readers.
