# After a full disk, a done member that was moved away ran again

Found by a tester (a model).

**How it showed.** The operator made room by moving the members with a `done` link. The next command ran the last of them again.

**Cause.** The link needs no block, and was made before the log's line, which did not fit.

**Fix.** The ending is logged first. A later leader or run makes a link that is missing.

**Cost.** A run lists the folder of each member that the last run finished.

**Tests.** `ensemble/archived_member`.
