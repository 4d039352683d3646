# MPI_Win_flush_all with nothing to complete

**Found by** models that tested or read the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A loop that polled its own window with it never learned of a revocation | With no target due, it checked nothing | It then checks for one, as `MPI_Win_sync` does | `remains/revoked_flush_all` |
| It gave `MPI_ERR_RMA_SYNC` at a rank whose only lock was on `MPI_PROC_NULL` | That lock opens no epoch | The window counts such locks | `remains/null_lock_flush` |

**Cost.** One test in a call that has nothing to do.
