# A restore gave MPI_ERR_SIZE after it had written to the window

**Found by** a tester of checkpoints (a model).

**How it showed.** The registrar's machine crashed during a restore, while a save of another shape waited under the same name.

**Cause.** The successor starts all calls again in the order that they reach it. The save went first, and the restore then found the wrong shape.

**Fix.** A member that has been written to turns that result into `MPIX_ERR_NO_CHECKPOINT`, which is true, since the checkpoint that it was reading is gone, and after which a window was already undefined. That class now outranks `MPI_ERR_SIZE` when the ranks agree, as only some of them may have been written to.

**Other ways.** Serving interrupted restores first cannot be guaranteed: the successor does not know that one is coming.

**Cost.** None.

**Tests.** `recovery/size_but_changed`.
