# On a full disk, a mirrored window cannot be dropped to make room

**Found by** a tester (a model).

**How it showed.** With no free block, `MPIX_Checkpoint_drop` of a window or queue gives `MPI_ERR_NO_SPACE` and drops nothing. In 0.6.0 it succeeded.

**Cause.** Since [images are in the catalog](../images-in-the-catalog.md), a drop is decided by a new catalog, as a checkpoint's always was. Both of its copies are written before any file is deleted.

**Fix.** None yet. Deleting the image first would make a failed drop lose data again. A file that reserves room for the next catalog should work, but was not tried.

**Cost.** Somebody must first free room for two copies of the catalog.

**Test.** `operator/drop_on_full_disk`, which is expected to fail.
