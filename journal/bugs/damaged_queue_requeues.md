# An ensemble with a damaged queue asked to be run again for ever

**Found by** a tester (a model).

**How it showed.** Every run ended within a second with 75, at which the manual's Slurm script submits itself again.

**Cause.** An ensemble turned any status that differed from its members' tally into 75, but for a few reasons.

**Fix.** An unreadable queue is among those.

**Cost.** None.

**Test.** `guards/damaged_queue_requeues`.
