# NFS's memory of a missing name delayed a start by 30 s

**Found by** a tester (a model).

**How it showed.** With a stand-in for NFS, a host that looked for a new folder before the first host had made it did not see it for 30 s.

**Cause.** It polled by `stat`, which a client answers from its cache.

**Fix.** It opens the folders above first, which makes the client look again. This has not run on real NFS.

**Cost.** None.

**Test.** `checkpoints/old_absence`.
