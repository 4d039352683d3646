# A window that was dropped during an open or a sync passed for lost

**Found by** a tester (a model).

**How it showed.** With no fault, both gave `MPIX_ERR_PROC_FAILED`, which by default ends the job.

**Cause.** Each first finds the window's number and then goes there. A drop in between is told to the rank just as a loss is.

**Fix.** After that error, both ask whether that number has been dropped. The open then begins again, and the sync finds no such name.

**Cost.** None.

**Test.** `mirrors/open_beside_drop` and `mirrors/sync_beside_drop`, which race 40 times each.
