# A window's turn never passed after a respawned rank had died

**Found by** a tester (a model), whose recorded load met it within 4 s.

**How it showed.** A rank was respawned, and later died again. A survivor's next `MPI_Win_lock_all` never returned, nor did an exclusive lock after one.

**Cause.** A dead rank's engine answers for its intents. But once a later world has ended, the engine frees its ranks' servers and drops their records.

**Fix.** A rank whose world has ended counts as failed for intents, as one on a lost machine does. The arbiter passes over it, and members begin a new term.

Having the shared entry of ended ranks answer was rejected. Mail that was left in a rank's own entry just before it was hidden would still be lost.

**Cost.** A search for the rank's world, in changes of turn only.

**Test.** `epochs/dead_newcomer_turn`, with a dead member and a dead arbiter.
