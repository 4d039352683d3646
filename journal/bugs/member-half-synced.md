# One vanished subfolder left a member's results unsynced

Found by a tester (a model).

**How it showed.** With a stand-in, 0 of 20 results were synced, and the member was done.

**Cause.** A recursive iterator ends at its first error, and `ENOENT` was excused.

**Fix.** Each entry is excused by itself, also for `ESTALE`. One that cannot be opened has the whole file system synced, where it used to be skipped.

**Cost.** None measured.

**Tests.** `ensemble/done_half_synced`.
