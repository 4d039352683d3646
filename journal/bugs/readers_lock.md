# Any user who could read a folder could keep jobs out of it

**Found by** a tester (a model).

**How it showed.** A read lock on a dead job's `job-` file made it count as living.

**Cause.** Jobs showed their life by read locks.

**Fix.** Each machine takes a write lock on a byte of its own, and only those count. A file from an earlier release says nothing of that, and any lock still counts for it, so that releases keep each other out.

**Cost.** None.

**Test.** `test_a_reader_s_lock_keeps_no_job_from_the_folder`.
