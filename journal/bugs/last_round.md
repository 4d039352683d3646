# After a death, MPIX_Comm_replace and MPIX_Comm_spare waited for a rank that had returned

Found by a model that read the code while it fixed [the same wait in agreements](resting_hearer.md).

**How it showed.** A rank died in the last round of a replacement, or of a pool's closing. The ranks below it in the tree waited for as long as the root computed. So did a spare whose informant died before it had passed the plan on.

**Cause.** They turned to a rank that had returned, whose library answers only inside an MPI call.

**Fix.** The engines' keepers of results now serve the spares too, with no change of their own. A rank leaves with its keeper the very letter that it would send as its answer, so the asker handles it as any other.
There are three series: a replacement's last decision, its plan, and a pool's latest decision. A spare keeps the plan too, since the next spare turns to it first.

The keeper gives every spare the same plan, where the rank would release one that is not in it. Such a spare ignores that answer, and waits for the rank's own. That takes a release that was lost with its leader, and a question that comes only after the others have returned.

**Cost.** Not timed. Each rank writes up to six more records to its own engine for a replacement, and one for each round of a closing. None wakes the engine, which keeps a copy of the plan until all have joined.

**Tests.** `recovery/last_round`, in which a helper steps two ranks by signals until one has returned. `Spares.NobodyWaitsForARankThatHasReturned` fails if any one of the three series is left out.
