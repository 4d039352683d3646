# A State save made all of a sparse array resident

**Found by** a tester of the State calls (a model).

**How it showed.** An array of 1 GiB from `MPI_Win_allocate` or `MPI_Alloc_mem`, with 4 MiB in use, took 1 GiB after one save.

**Cause.** The engine read it through the rank's mapping, which gives a hole of shared memory a page. That is [sparse-save](sparse-save.md) again.

**Fix.** The rank's table says where such an array lies in the arena. The engine asks for holes as it does for a window, and reads the rest from the arena's file, which allocates nothing.

**Why asking for holes is not enough.** A State's pieces do not begin where pages do, since its labels come first. Reading one piece through the mapping would bring in the first page of the next, which is then no hole, and so on to the end.

**What is left.** Shared memory that the program has mapped for itself is still read through its mapping.

**Tests.** `state/sparse_window_state`, and a sparse array of over 4 GiB in `tests/state/shapes.cpp`, both whole and strided.
