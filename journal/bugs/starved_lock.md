# Epochs of `MPI_Win_lock_all` starved an exclusive lock

**Found by** a tester (a model).

**How it showed.** Ranks looped over `MPI_Win_lock_all` epochs that overlapped, and a rank that wanted the exclusive lock never got it. No fault was needed.

**Cause.** Such an epoch takes a target at its first use, when a holder there may already be waiting for it. So it joined the holders ahead of any waiter, always.

**Fix.** Once the first waiter has waited 32 ms behind one unbroken series of holders, nobody joins in the first half of each doubling of that wait. Those spells come to outlast any epoch, and the holders drain. Each spell ends, so a holder that waits for a joiner is only delayed. There is no spell while some holder has stayed for half of the wait, as one does that keeps its epoch for the whole run.

A tester (a model) showed that in the first version a spell could outlast `--hold-limit`, so that a holder that waited for a joiner lost its lock. A spell now ends once a holder has stayed for a quarter of that limit. Epochs longer than that can still starve a writer.

| Not built | Why |
|---|---|
| Never join | A holder in a barrier, a writer and a joiner would deadlock |
| A spell of fixed length | Longer epochs would still starve the writer |

**Cost.** A joiner can be held back for half as long as the writer has waited. A chain of holders that each wait for the next takes up to twice as long while a writer waits.

**Test.** `cases/epochs/starved_lock`, `cases/epochs/held_joiner`. `cases/epochs/starved_lock-400-brief`, with longer epochs, failed until the rule [moved to the window's arbiter](../intents.md).
