# An owner's store went unseen in a long report, and in a dynamic window

**Found by** a tester (a model).

**How it showed.** An owner stored into a report's range under its own lock, past the first 16 MiB or in a dynamic window. The report was not refused, and a rollback undid the store.

**Cause.** [The check](store_after_report.md) bounded its copy, and did not dare to read memory that might have been detached.

**Fix.** For the bytes that it does not copy, or has no memory to copy, the owner keeps a 64-bit digest of each 4 KiB. In a dynamic window it reads what is attached, and compares in `MPI_Win_detach` if that takes some of it away. Evenly spaced ranges stay in the short form in which they came, where each once took 32 bytes.

**What remains.** A digest cannot tell which bytes changed. If an operation rewrote part of the piece too, the piece is passed over, since a correct program's report would otherwise be refused. Stores after such a detach, in the same epoch, are not seen: a tester (a model) showed that watching anew made 4,000 detaches take minutes.

**Cost.** While a report is open, each epoch on one's own window reads all of its ranges with flags 0 twice, and not just 16 MiB.

**Test.** `cases/epochs/store_in_long_report`, in three forms; `cases/epochs/slow_detach`. `cases/epochs/store_in_long_report-dynamic-beside` is expected to fail.

**Since replaced** by [digests in the engine](../report-digests.md), which close all of the above but the store of the same value.
