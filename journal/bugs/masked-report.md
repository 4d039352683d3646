# A report counted as told though the program got another target's error

**Found by** a tester of the core (a model).

**How it showed.** A halo code used a dead neighbour, and the window that the neighbour had been writing. `MPI_Win_unlock_all` gave `MPIX_ERR_PROC_FAILED`. The redone epoch succeeded and read torn data.

**Cause.** A call on all targets marked each one's error as told, and returned the first.

**Fix.** `MPIX_ERR_LOCK_RECLAIMED` outranks the other classes there. It is the only one that a redone epoch would not meet again, or find in a report.

**Other ways.** Marking a report as seen only when its class is returned is not enough: a put can return it too, and the guide tells programs that they need not check their puts.

**Cost.** A call that gave `MPIX_ERR_PROC_FAILED` may now give `MPIX_ERR_LOCK_RECLAIMED` first.

**Tests.** `epochs/masked_report`.
