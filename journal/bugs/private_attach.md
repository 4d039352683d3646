# Attaching private memory became 250 times slower

**Found by** a tester (a model), as a regression of [the wait for the engine](../turns-of-aliases.md#the-maker-of-an-alias-waits).

**How it showed.** After one far put into shared memory, each `MPI_Win_attach` on that machine took 232 µs in place of 0.9 µs, even of bytes from `malloc` to another window.

**Cause.** Only the engine could tell whether a region was shared, and it read all of the rank's mappings to do so.

**Fix.** The rank does not wait if it knows that the region is private. It knows that of its own part of the arena, and otherwise asks the kernel about just those mappings, with `PROCMAP_QUERY`.

**Cost.** In one run each on busy cores, an attachment of `malloc`'s bytes took 141 µs before the fix and 12 µs after, against 1.6 µs with no far put.

**What is left.** Kernels before 6.11 lack that request, so there the wait remains for all but the library's own memory. `/proc/self/pagemap` was considered for them, but it says nothing of a page that was never touched.

**Test.** `windows/private_attach` counts the bytes that the engine reads. Before the fix they were 5,760 for each attachment.
