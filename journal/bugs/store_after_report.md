# A rollback undid the owner's store

**Found by** a tester of one machine's memory (a model).

**How it showed.** An owner ignored a report, and stored into its range under its own lock. The range kept flags 0, and another rank's rollback undid the store.

**Cause.** The library cannot see a plain store.

**Fix.** It can see the result. While a report is open, a rank that locks its own window copies the ranges with flags 0, and compares at the unlock. If bytes have changed that no operation rewrote, `MPIX_Win_reclaim_ranges` refuses that report with `MPI_ERR_RMA_CONFLICT`.

| Not built | Why |
|---|---|
| Flag the changed bytes as rewritten | 42 over 1 changes one byte of eight, and a rollback of the other seven makes a value that nobody wrote. The element's size is unknown |
| Flag the whole range | Torn bytes would pass for rewritten |
| Fail the owner's unlock | It would end programs that overwrite their halos and never read a report |

**What remains.** A store of the bytes that are there already leaves no trace, short of protecting pages, which would break system calls on them. Also unseen are stores with no lock, or under a shared lock that is older than the report. [Long reports and dynamic windows](store_in_long_report.md) came later.

**Two faults of the first version,** which a tester of the epochs (a model) found. It copied all the ranges twice: with 256 MiB torn, the owner peaked at 771 MiB, and under `ulimit -v` its lock or unlock failed and kept the lock. There is now one bounded copy. It also compared before the epoch's gets had landed in the window, and now waits for them.

**Cost.** While a report is open, a copy of up to 16 MiB for each epoch on one's own window.

**Tests.** `cases/local/store_after_report`, whose variant `same` is expected to fail; `cases/epochs/torn_copy`, `cases/epochs/pulled_halo`.

**Since replaced** by [digests in the engine](../report-digests.md), which close all of the above but the store of the same value. That page has the two attempts at it, which failed.
