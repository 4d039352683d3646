# In Python, a neighbourhood collective wrote old bytes over received ones

**Found by** a tester (a model).

**How it showed.** At the open edge of a grid, `Ineighbor_alltoallv` put back what an unused slot had held at its start.

**Cause.** Every incoming slot was copied, and stored back, also those of `MPI_PROC_NULL`.

**Fix.** Such slots are left out. The root's own slot of an in-place gather is still stored back, but that is data which the call sends, and the program may not change it meanwhile.

**Cost.** One copy for each slot, in place of one for all.

**Tests.** `python/python_open_edge`.
