# A backup that is copied over an ensemble's folder leaves cut results done (open)

Found by a tester (a model). No fix was tried.

**How it shows.** A backup is made while a member runs, and is copied over the folder after that member has finished. Its output is cut again, and the next run exits with 0.

**Cause.** The copy replaces the attempt's files, but leaves the later `done` link, and nothing compares the two.

**Test.** `ensemble/backup_over_run` is expected to fail.
