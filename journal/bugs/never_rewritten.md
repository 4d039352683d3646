# A save that a sync had found missing was never written again

**Found by** a tester (a model).

**How it showed.** After a pack was deleted, every sync failed, and the job exited with 0.

**Cause.** The registrar went on counting the save as written.

**Fix.** A check that gives a file error makes the save unwritten. It is written again, or fails the job. So is every other name that has lost a pack, as a tester (a model) showed to be needed.

**Cost.** A job whose sync has found the folder taken over exits with 1, even if it saves no more.

**Test.** `checkpoints/never_rewritten`, and `WriteEveryNameAgainThatSharedALostPack`.
