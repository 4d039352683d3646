# Moved pages kept old bytes, lost a direct read, and crashed a child

**Found by** a tester of one machine's memory (a model).

**How it showed.** After `MPI_Win_free`, with one unrelated page locked, `MADV_DONTNEED` left every byte of the array. Pages of a successful `O_DIRECT` read were lost. A child of a raw `clone` died on a variable beside the array, and `mremap` failed even after the free.

**Cause.** `MPI_Win_create` [moved the program's pages](../win-create.md) into the arena. The kernel does not show who has pinned a page, and the pages at the edges hold other objects, so no set of guards could be complete.

**Fix.** No page moves. The engine reaches a program's own memory by `process_vm_readv` and `_writev`, as it already did for programs with threads. `paths/page-moves.patch` puts the moves back. `fork` still copies memory that came from MPI, now from a list of blocks and not from `/proc`.

Moving only the pages wholly inside a window would have saved the child, but neither of the others.

**Cost.** Not timed again. Before there were moves, a strided halo on such a window ran at 8,800 operations a second against 365,000 on allocated memory, and scattered words at a ninth of its rate. Long blocks are level. Ranks of one machine now need the engine for it, and where those system calls are denied, `MPI_Win_create` fails and says why. `MPI_Alloc_mem` avoids all three.

**Tests.** `cases/local/stale_after_free`, `direct_read_move` and `raw_fork`. `tests/create` keeps the cases that a user could observe.
