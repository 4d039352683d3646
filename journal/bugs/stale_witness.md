# A restore gave a save that had been replaced

**Found by** a tester (a model), in the fix 0134658d. It was never released.

**How it showed.** Both holders of step 1 were frozen, its listers crashed, and another rank saved step 2. The listers and holders of step 2 crashed, and the first holders woke. A restore succeeded with step 1.

**Cause.** A save took no [census](../making-a-list-again.md). With no list it put nobody in doubt, so step 1 kept its witness.

**Fix.** A save takes the census too, if the list may have been lost.

**Cost.** Once the first three machines in a name's line have failed, a save that finds no list asks every store, and waits for silent ones. That includes the first save of a new name. It was not timed.

**Test.** `checkpoints/stale_witness`, and `ASaveAfterALostListWaitsForTheOldHolders`.
