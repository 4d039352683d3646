# A file system that cannot sync folders was refused

**Found by** a tester (a model).

**How it showed.** With a stand-in, a job failed with "Invalid argument".

**Cause.** `fsync` of a folder gives `EINVAL` there, which counted as a failed write.

**Fix.** That answer is accepted for folders (f1fb3325).

**Cost.** On such a file system, names are as safe as it makes them by itself.

**Test.** `checkpoints/no_dir_sync`.
