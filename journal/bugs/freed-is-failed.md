# A live rank was taken for failed because it had freed a window

**Found by** a tester of epochs (a model).

**How it showed.** After a lock on a window that its owner had freed alone, every call on that rank failed for good.

**Cause.** A target gave one answer for any window that it lacked, and the library took it for a death.

**Fix.** Only the engine tells of deaths. A freed window gives `MPIX_ERR_REVOKED`.

**Other ways.** `MPIX_ERR_LOCK_LOST` would invite a retry that can never succeed.

**Cost.** None.

**Tests.** `ServerTest.AFreedWindow*`, and `epochs/freed_is_failed`. That case passed with this fix alone. Now that a cut-off is final, it expects every call after the heal to find the rank unreachable.
