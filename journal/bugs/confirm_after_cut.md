# A write whose flush failed was in no report

**Found by** a tester (a model), in the recorded check that followed what were meant to be the last fixes: 1 trial of 85. The two earlier recorded checks of that day had passed over it.

**How it showed.** A live holder lost its lock for holding it too long, on its own machine. Its put had landed and its flush gave `MPIX_ERR_LOCK_LOST`, but its report had no ranges. A program that redoes an accumulate would count it twice.

**Cause.** A revocation cuts the holder's outbox: a `Confirm` before the cut counts, and the flush of a later one fails. `RevokeDone` tells the target where the cut is.
On a link it keeps its place among the holder's records. On one machine it waited in its thread's own loopback until the turn ended, with the outbox already free. Another thread could drain a later `Confirm` first.

The tester's first attempt to force this failed. It takes a second thread in the holder, because a `Confirm` alone wakes no worker. With that, and a sleep of 6 ms at the spot, 415 of 431 such writes were in no report.
That this race caused the one recorded failure is an inference from the symptom.

**Fix.** The thread tells a local target while it still holds the outbox, as it does for a death or a pause.

**Not chosen.** Taking the whole loopback there would run handlers that lock other outboxes. Putting the cut into `RevokeDone` would not help, since the `Confirm` comes first.

**The same mistake elsewhere.** A loopback belongs to one thread, so it orders nothing against other threads. Intents already go through a mailbox for that reason. The other records that take it are `Revoke` itself, canvasses, and questions about offers and results.

**Cost.** None: only a revocation runs this code.

**Test.** `DataPathTest.AConfirmThatAnotherThreadDrainsAfterARevocationSavesNothing` plays both threads, and finds an empty report without the fix. With the fix, the tester's case had all of its 120 writes reported in my run, and all 338 in another tester's.
