# One member's full disk stops an ensemble

Found by a tester (a model).

**How it showed.** A member whose `stdout` led to a full disk closed every machine in turn, and the run ended with 75.

**Cause.** `lies_with_folder` takes any `ENOSPC` for the folder's.

**Open.** It would have to tell the disks apart.

**Tests.** `ensemble/full_scratch`, which is expected to fail.
