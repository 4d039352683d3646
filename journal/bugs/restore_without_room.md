# A job could not restore the folder that it had written

**Found by** a tester of the State calls (a model).

**How it showed.** The ranks' machine had no room for their copies, so the saves went to spare machines. The same command then ended in `MPIX_State_restore` with `MPI_ERR_NO_MEM`, every time, beside eight empty machines.

**Cause.** A load had a placement of its own. It went to the member's store, and the first refusal ended the call.

**Fix.** A load now tries other machines, and waits for rivals by the save's own code. It goes in two passes, as a save does. In the first, a large segment claims all that it has on disk, and leaves room for the arrays of the ranks that are restoring on that machine. Those may not have been touched yet, and the kernel would kill the ranks for filling them. In the second pass, loads just try, one at a time on each machine. The first form of this [broke other jobs](load_misplaced.md).

**Other ways.** One pass with exact claims needs to know how far a segment will shrink in memory, and the folder does not say. Loading straight into the arrays needs no memory, but would change them before every byte has been checked.

**Cost.** On a machine with less free memory than twice its ranks' state, a load may go elsewhere although it would have fitted, and its bytes then cross the network once more.

**What is left.** The second pass can still take memory that untouched arrays will need, if no machine has had room in the first.

**Tests.** `state/restore_without_room`, and the four `CheckpointRoom.ALoad...` unit tests.
