# A member of an ensemble could not sync a window or a queue

**Found by** a tester (a model).

**How it showed.** The call gave `MPIX_ERR_NO_CHECKPOINT`, or succeeded and wrote nothing if the member had a checkpoint of that name. Dropping such a checkpoint deleted the whole ensemble's window. In any job, the sync of an earlier job's window gave that error until the window was opened.

**Cause.** The sync chose one kind of name, by a question that was always answered with no in an ensemble, and that knew nothing of the folder. The drop took both kinds.

**Fix.** A sync that finds no checkpoint tries the window, and a member's does both. A member's drop spares the window if the member has, or has used, a checkpoint of that name.

**Cost.** A member's sync asks its engine once more.

**Test.** `guards/member_sync`, `operator/member_names-drop` and `operator/sync_of_stored_window`.
