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

**Restores.** A restore wrote straight to memory. It is now recorded, as one write of the whole window, when its closing `Repair` reaches the server: see [one write path](../one-write-path.md).

**Other ranks' windows, and second mappings.** Each rank has its own server under its own mutex, so no order exists between writes through two ranks' windows. `Exposures` keeps, for the machine, which bytes of which file each window has (from the arena's offset, or from `/proc/PID/maps`, which was read already). Windows that meet there at different ranks or addresses are marked for good, and their answers give `MPIX_RANGE_DIRECT` in place of flags 0.

| Not built | Why |
|---|---|
| Rely on [digests](../report-digests.md) | They miss a put of the same value, which is what redone work makes |
| File a report of the whole segment, as for shared windows | A holder that only read would then cost a rebuild, and a window that is made after the report would be missed. Changing the flag in the answer covers both |
| Record the write in the other rank's ledger | It needs two servers' locks at once, and their gates shut, for each write |

**What remains.** The mark is for the whole window, not only for the bytes in common. A dynamic window's mappings are surveyed at most a tenth of the time, so memory that is mapped, attached and written within some milliseconds of the last survey is known only at that window's next operation. Machines do not compare one file. In these cases a write that changes a byte still spoils the report.

**Cost.** At first every write to overlapping windows went through the engine, which a tester (a model) measured as 35 to 160 times slower for short ones. [One write path](../one-write-path.md) removed that, unless writes alternate between the windows. Creating or freeing a window, and each write that the engine makes to a dynamic or overlapping one, looks through an array of the rank's windows.

**Tests.** `cases/reports/second_window`, `late_second_window`, `restored_second_window` and `windows_in_turn`.
