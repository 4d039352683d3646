# A job exited with 0 though its folder had lost the last save

**Found by** a tester (a model).

**How it showed.** After a job's last save had been written, its folder was replaced by a backup. The job exited with 0, and the next one restored an older save. A purged pack, and a backup copied over the files, gave status 0 too.

**Cause.** Only writes and syncs [looked at the folder](replaced_checkpoints.md), and a job with nothing left to write makes neither.

**Fix.** The cataloguer notes the job's saves after each batch. When the job has ended with 0, that machine reads the catalog by the folder's path, and looks for those saves and their packs. If any is lacking, it fails the job.
A copy that has them passes. So does a folder that a later job has taken over, or that is gone or empty, since programs delete their checkpoints when they are done.

**Not chosen.** Each registrar could ask for a check as the ranks finalize, and write the save again. That would race with a rank that deletes the folder after `MPI_Finalize`, and a hung file system would hold a job that has nothing to write.

**Cost, and what is left.** One machine reads the catalog and opens each pack once, for at most 2 s. Each batch of the cataloguer copies the names, on a disk thread. Neither was timed. There is no verdict if the reading takes longer, or that machine is lost.

**Test.** `test_a_job_fails_if_its_folder_loses_a_save_that_was_written`.
