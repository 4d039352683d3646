# A failed `fsync` was repeated, and the member was done

Found by a tester (a model).

**How it showed.** With a stand-in for a disk that drops a write, a member was done with a zeroed result.

**Cause.** The recorder tried all its work again, and Linux reports a failed write-back once.

**Fix.** The attempt's machines sync before they report. A failure ends the attempt as `stopped`.

**Cost.** On one host too, an attempt holds its slots while it is synced.

**Tests.** `ensemble/failed_sync`.
