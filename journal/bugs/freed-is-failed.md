# A live rank was taken for failed because it had freed a window

**Found by** a tester of epochs (a model).

**How it showed.** After a lock on a window that its owner had freed alone, every call on that rank failed for good.

**Cause.** A target gave one answer for any window that it lacked, and the library took it for a death.

**Fix.** Only the engine tells of deaths. A freed window gives `MPIX_ERR_UNREACHABLE`: only a rank that has lost the majority frees one alone.

It first gave `MPIX_ERR_REVOKED`. That tells the caller that it may reuse its own part, but nothing was fenced, and a mate's put then landed there. A model found that by reading.
Revoking the window in earnest would spread to ranks that can still use it.

**Other ways.** `MPIX_ERR_LOCK_LOST` would invite a retry that can never succeed.

**Cost.** None.

**Tests.** `ServerTest.AFreedWindow*`, `epochs/freed_is_revoked`, in which a rank of the same machine locks the freed window and then reads its owner's other one, and `epochs/freed_is_failed`. That case passed with this fix alone. Now that a cut-off is final, it expects every call after the heal to find the rank unreachable.
