# Taking an acknowledgment and revoking it must exclude each other

**Problem.** A rank flushes, the acknowledgment reaches its inbox, and the rank is stopped before it looks. Three seconds later the target reclaims.
If the report says "flag 0, safe to roll back" and the rank then wakes and returns success, a saved write is lost. If the report leaves the bytes
out and the flush fails, damage goes unreported. The contract forbids "in doubt" here, since only the process paused.

| Option | Why not, or why |
|---|---|
| A second round trip for each flush | Doubles the cost, and only moves the race to the second acknowledgment |
| One shared word for each epoch, changed by compare-and-swap from both sides | Exact, but `lock_all` has an epoch for each target of each window: an unbounded table in shared memory |
| **A Confirm record in the ordinary outbox, and a cut** | Chosen |

The rank publishes `Confirm`, fences, and reads one counter. The engine raises that counter, fences, and drains the outbox. One of them must see the other.
If the rank sees the counter move, it waits for a `Revoked` record that gives the queue position of the cut, and its flush succeeds exactly if its Confirm lies before it.
The target keeps the lock fenced but ungranted until the origin's engine answers `RevokeDone`, behind any Confirm that counted.

A healthy flush pays one fence and a 32-byte record that needs no packet of its own: it leaves with the next request, or at the engine's 20 ms tick.
A killed rank needs no cut at all, since its outbox outlives it. None of the three was timed; the choice was on bounds, not speed.

The one instant left is a kill between the Confirm and the return to the program. The write then counts as saved, which is true of the bytes.
