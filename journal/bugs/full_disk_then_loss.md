# Losing the catalog's machine on a full disk ended the job

**Found by** a tester (a model).

**How it showed.** Every restore that found nothing in memory gave `MPI_ERR_IO`, even of a name that was never saved. So the next task that any team began ended the job.

**Cause.** A new cataloguer makes its subfolder before it reads the catalog, and without one it knew nothing.

**Fix.** One that cannot open the folder answers look-ups from the catalog as it finds it. It is not fenced, so a frozen forerunner may yet add a save. That is no worse than a power cut, since no such save was confirmed.

**Cost.** It reads the catalog for each batch until there is room.

**Test.** `operator/full_disk_then_loss` and `ShowsTheCatalogToATenureThatHasNoRoomToBegin`.
