# The sync of a window did not look at the disk

**Found by** a tester (a model).

**How it showed.** The image was deleted, or an old backup took the folder's place. A sync succeeded, the job exited with 0, and the next one read an older value.

**Cause.** A window that had not changed answered a sync from memory, and the job's last look at its folder knew only checkpoints.

**Fix.** Such a sync asks the cataloguer, as a checkpoint's does. If the file is gone it fails, and the image is written again. The last look covers images, and ensembles take it too.

**Cost.** A round trip and a few reads for such a sync.

**Test.** `operator/blind_window_sync`, `operator/member_names-purged`, and the tests of `tests/disk/test_interruptions.py` for windows and queues.
