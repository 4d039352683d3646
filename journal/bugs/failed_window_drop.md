# A drop that failed still dropped a mirrored window

**Found by** a tester (a model).

**How it showed.** On a disk with no room for a file, `MPIX_Checkpoint_drop` gave an error. The next open found zeros, which then replaced the synced image.

**Cause.** The drop was decided in a view, and the folder was marked afterwards.

**Fix.** The catalog takes the drop first, and that decides it. A queue is not closed until the folder has taken a new catalog. See [images in the catalog](../images-in-the-catalog.md).

**Cost.** One more commit of the catalog for the drop of a queue.

**Test.** `operator/failed_window_drop`, `test_a_drop_that_the_disk_has_no_room_for_drops_nothing` and `test_a_drop_is_finished_without_its_caller`.
