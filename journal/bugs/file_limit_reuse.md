# Shared and dynamic windows ran out under `ulimit -f`

**Found by** a tester of one machine's memory (a model).

**How it showed.** Under a limit of 1 GB, making and freeing an 8 MiB shared window again and again ended in `MPI_ERR_NO_MEM`.

**Cause.** Offsets in the arena were never used again, so that a stopped process could hurt nobody.

**Fix.** Where the limit makes offsets scarce, the rank that reserved a block takes it back. A shared window's ranks first agree that all have withdrawn and unmapped it, since a late one would free the next window's pages.
Boards of collectives have no such moment, so they get room only while three quarters of the heap is untouched, and use messages after that.

**Cost.** Under such a limit, one more agreement in freeing a shared window. A rank's own heap is still used once; later windows are reached by system calls.

**Test.** `cases/local/file_limit_reuse`.
