# A slow disk made a save fail for lack of memory

**Found by** a tester of the State calls (a model).

**How it showed.** With the memory that the manual asks for, and an `fsync` of 2 s, the third or fourth save gave `MPI_ERR_NO_MEM`, which ended the job.

**Cause.** A write shares its pages with the store's copy, and kept them until its pack was synced. Once the next save had replaced that copy, they were a third one. The refusal said that nobody would give memory back, so the save did not wait.

**Fix.** A write lets go of each copy as soon as its bytes are in the file, before the sync. Until then it is a rival: of any name once its copy has been replaced, and of its own name at all times, since a save cannot log small changes to pages that are being written.

**Other ways.** If any write were a rival, a save that fits nowhere would wait for as long as other teams kept the disk busy. If a save took the pages away from the write, frequent saves could keep the disk from ever getting one.

**Cost.** If a file system hangs in `write`, and memory has no room for the copy that this holds, a blocking save waits for the file system.

**Tests.** `state/slow_disk_takes_room` and `CheckpointRoom.ASaveWaitsForTheMemoryThatASlowWriteHolds`.
