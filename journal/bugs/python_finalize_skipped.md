# `MPI.Finalize` did nothing after a console had caught an exception

**Found by** a tester (a model), as a regression of [the fix for `atexit`](python_atexit_finalize.md).

**How it showed.** After an error in Python's `code` module, `MPI.Is_finalized()` stayed false, and `os._exit(0)` failed the job.

**Cause.** `sys.last_value` was taken for an uncaught exception, but consoles and test runners set it too.

**Fix.** It counts only once the main thread has ended.

**Cost.** None.

**Test.** `python/python_finalize_skipped`.
