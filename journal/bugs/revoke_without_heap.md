# Revoking with no memory left hung the rank

**Found by** a model that traced a failure of the suite.

**How it showed.** `recovery/revoke_no_mem` hung under some layouts of the heap. See [the first trace](three-open-failures.md).

**Cause.** The listeners allocate while they take news. A failure there left the rank marked as handling input, for good.

**Fix.** A rank's own revocation runs with the [reserve](no_mem_repeat.md) given back to the heap. If that is not enough, the rank ends, since the news would be half spread.
Repeats under other layouts then showed a second fault: the rank aborted when it had no memory to describe its `MPI_ERR_NO_MEM`. That uses the reserve too.

**Cost.** Four calls of `free` and of `malloc` in each revocation.

**Tests.** `recovery/revoke_no_mem-bare`, which empties the heap first.
