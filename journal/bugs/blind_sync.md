# A sync checked only the names of files

**Found by** a tester (a model).

**How it showed.** A sync succeeded after a pack had been cut short, or a backup had been copied over the catalogs.

**Cause.** A name in the folder's list counted as the file.

**Fix.** Each pack must have its length. Both catalogs are compared with what was written, and are replaced if they differ.

**Not chosen.** Reading every pack back would send all of a job's saves through one machine, and could still not see damage that came a moment later. A restore checks every byte.

**Cost.** A batch that changes nothing reads both catalogs.

**Test.** `checkpoints/blind_sync`.
