# A save made all of a sparse window resident

**Found by** a tester of checkpoints (a model).

**How it showed.** A window of 1 GiB with 4 MiB written took 1 GiB after a save, and no check for `MPI_ERR_NO_MEM` saw that.

**Cause.** Reading a hole of shared memory through a mapping allocates it. A restore wrote all the zeros too.

**Fix.** The vault asks the arena's file whether a piece is a hole (`SEEK_DATA`). It neither reads one, nor writes zeros into one. A restore still writes the zeros of an `MPI_Win_create` window over the program's own memory.

**Other ways.** `mincore` would take a page in swap for a hole, and so save zeros in its place.

**Cost.** One system call for each 64 KiB that is saved. See [the timings](../cost-of-the-fixes.md).

**Tests.** `recovery/sparse_save`, to which I added a restore.
