# Regions that threads attached went missing

**Found by** a tester of one machine's memory (a model).

**How it showed.** Up to 45% of puts to regions failed for good, though each `MPI_Win_attach` had succeeded. A tester of answers also found that attaching an empty region at another's address failed.

**Cause.** A thread read the log's end, gave up the library's lock while it waited for room, and then wrote at the old end. Empty regions shared a map by address with the others.

**Fix.** A thread waits for room first, in a loop, and then changes the map and the log together. Empty regions are only counted, in the rank.

`MPI_Win_detach` cannot say which of two regions at one address it means. The empty one goes first: keeping bytes exposed a little longer hurts no correct program, and withdrawing them early does.

**Cost.** None.

**Tests.** `cases/local/attach_threads` and `answers/empty_region`.
