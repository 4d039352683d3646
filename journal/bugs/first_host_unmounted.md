# The run ends when its first host loses the folder

Found by a tester (a model). It is open.

**How it showed.** The first host lost its mount, so each access there failed at once. No member started anywhere, and the run exited with 75. On any other host, the same fault costs only that host.

**Cause.** The leader records all results. It gives up the lead if the folder hangs only for it, but takes an error for the folder's own, as when the disk is full.

**Why it stays.** A host that left for errors could also leave on a disk that is nearly full, where a small write of another host still succeeds. Nothing is lost, and the same command goes on. No change was tried in code.

**Test.** `ensemble/first_host_unmounted` is expected to fail.
