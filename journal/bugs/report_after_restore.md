# A report of an undone write appeared after a restore

**Found by** a tester of the operator's tools (a model).

**How it showed.** An unlock got no answer, and all ranks restored the window. When contact returned, the target filed a report that called the undone bytes "in doubt", and the next save failed with `MPIX_ERR_LOCK_RECLAIMED`.

**Cause.** The target keeps an unlocked epoch until its origin says whether the answer came. A restore retired only the reports that existed when it began.

**Fix.** A restore always ends with a `Repair` that closes such epochs and retires every report. No rank has an unlock outstanding then, since all are in the restore. A save needs no change: what such an epoch wrote is whole.

**Cost.** One exchange with the rank's own engine in each restore.

**Test.** `cases/restores/report_after_restore`.
