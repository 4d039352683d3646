# A rollback undid a put that was saved through a second window

**Found by** a tester (a model).

**How it showed.** Two windows covered one buffer. A holder died, and left a report in the first. Another rank saved a put to those bytes through the second. The range kept flags 0, and a rollback undid the put, with no error.

**Cause.** Each window has its own ledger, and the engine did not know where in its owner a window lay.

**Fix.** `Expose` carries the address. A write to a window that overlaps others of its rank is entered in their ledgers as a saved one, and so shows as `MPIX_RANGE_REWRITTEN`. Each write to a dynamic window is compared with the rank's other windows. Gates of windows that overlap take no writes.

An owner's plain store under a lock on the second window was lost likewise. That window's gate now says when the reports of overlapping ones change, and the owner [watches](store_after_report.md) their ranges too, as far as they lie in the window that it has locked.

| Not built | Why |
|---|---|
| Merge the logs of two gates | They have no common order. An older write that is entered late makes torn bytes pass for rewritten |
| Compare the bytes, as for [an owner's store](store_after_report.md) | Work that is redone often puts the same value |

**What remains.** Windows of different ranks over the same shared memory, or over two mappings of one file, are not compared. Nor does a checkpoint's restore of one window count as a write to another.

**Cost.** On one machine, writes to overlapping windows go through the engine, which a tester (a model) measured as 35 to 160 times slower for short ones. A write in any other gate reads one more flag, on a cache line that it holds. Creating or freeing a window, and each write to a dynamic or overlapping one, looks through an array of the rank's windows.

**Test.** `cases/epochs/second_window`, in six forms; `cases/epochs/late_second_window`. `cases/epochs/second_window-neighbour` and `cases/epochs/restored_second_window` are expected to fail.
