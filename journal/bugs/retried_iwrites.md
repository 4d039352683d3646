# Two failed nonblocking writes were repeated in the wrong places

**Found by** a tester (a model).

**How it showed.** The disk filled during two `MPI_File_iwrite_all`. When the program repeated both, the file had a hole, and every later record was shifted.

**Cause.** The pointer moved back over a failed access only if that was the last one.

**Fix.** The pointer remembers failed accesses, and moves back over each once all later ones have failed. A new access after such a failure first finishes those that are pending, since its place depends on them. If a later one succeeds, the pointer stays behind it, or the next record would overwrite it.

**Cost.** In that one situation a nonblocking call waits.

**Tests.** `files/retried_iwrites`.
