# One member's full disk stopped an ensemble

Found by a tester (a model).

**How it showed.** A member whose `stdout` led to a full disk closed every machine in turn, and the run ended with 75.

**Cause.** `lies_with_folder` took any `ENOSPC` for the folder's. This was in no release.

**Fix.** An error behind a link that the member made is its own, if the ensemble's folder can still be written. Comparing devices would miss a quota on the same disk.

**Cost.** A full scratch disk fails its members, as it does when the model itself writes there.

**Tests.** `ensemble/full_scratch`.
