# A move lost all that an output server had buffered

Found by a tester (a model), who tried to break the fix for [buffered output](output_before_a_save.md).

**How it showed.** A team with an output server left a drained machine, and finished with 0. The server's lines from before the move were in no file. A member of an ensemble lost them at a stop likewise.

**Cause.** The server takes no part in a save, and so flushed nothing. A stop of the whole job waited for such ranks, but a muster did not.

**Fix.** Once a world has saved, each rank that runs out of work flushes and says so, as in a stop. The muster waits for all of them, for up to 25 s, since a move has no grace that would end the wait. That adds two of its notes to each move.

**What is left.** A crash still takes the server's buffers with it. `state/server_at_restart` is expected to fail.

**Tests.** `lab/server_move`, `lab/server_member`.
