# Polling by request or by MPI_Win_sync never ended

**Found by** a tester of the guide (a model).

**How it showed.** A loop of `MPI_Rget` and `MPI_Wait` on the rank's own machine succeeded for ever on a revoked window, and advanced no message. So did a loop of `MPI_Win_sync`.

**Cause.** The request was completed in the gate, and a wait for a complete request does not poll. `MPI_Win_sync` polled, but never looked at the news.

**Fix.** An operation with a request polls as a flush in the gate does. `MPI_Win_sync` gives `MPIX_ERR_REVOKED`, as the manual says of every call on the window.

**Other ways.** Polling when the request completes comes too late for the operation itself to be refused.

**Cost.** A look at the inbox in each such call.

**Tests.** `guide/rget_poll`; `test_spinning_on_win_sync_ends_at_a_revocation`.
