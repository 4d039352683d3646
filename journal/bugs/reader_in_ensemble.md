# A job on a running ensemble's checkpoint folder voided its writes

**Found by** a tester (a model).

**How it showed.** The job only read a window. Both ended with 0, and the folder kept the value that the reader had seen.

**Cause.** An ensemble's `job-` file lies one folder up, so the job was let in. Its image then outranked all of the ensemble's.

**Fix.** Each of the two also looks for an owner in the other's folder. Images are now fenced by the catalog too.

**Cost.** None.

**Test.** `operator/reader_in_ensemble`.
