# Syncs succeeded into a folder that had been replaced

**Found by** a tester (a model).

**How it showed.** During a job, its checkpoint folder was moved aside, and a copy put in its place. A later sync succeeded and the job exited with 0, but the next job restored an older save.

**Cause.** The job reaches its folder through a descriptor, and never checked that the path still led there.

**Fix.** Wherever it checks for its `job-` file, it also finds that by the path, and compares the inodes of the file and the folder. Following the path to the copy was rejected: that may be half made, and machines would change over at different times.

At first, a path that led nowhere failed too. A tester (a model) showed that renaming the starting directory then stopped all writing to `../saves`. Such a job now keeps its folder, as it always did.

**Cost.** An `access`, two more opens and four `fstat` calls at each check, on a disk thread. It was not timed.

**Test.** `test_a_job_whose_folder_is_replaced_fails_its_syncs_and_its_end` and `test_a_job_keeps_a_folder_to_which_its_path_no_longer_leads`.
