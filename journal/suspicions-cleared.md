# Suspicions about epochs and checkpoints that reading cleared

Models raised these from reading the code. None was run, because no way to bring it about was found.

| Suspicion | Why it cannot happen |
|---|---|
| `MPI_Win_complete` signals a target whose puts failed, so its `MPI_Win_wait` succeeds | A lockless epoch fails only if the window is revoked, the target is dead or cut off or has freed the window, or the origin is expelled. Each also fails the signal, or leaves nobody to wait for it. A put outside the window is the program's error, and the origin is told |
| A restore goes on writing after `MPIX_ERR_REVOKED` | The call ends its vault call and waits for the answer. The vault drops the window under the mutex that every slice takes |
| A save captures late puts | Each rank holds its own exclusive lock while its vault reads. Only a revocation takes that away, and then nothing lands |
| A wait of passive RMA, checkpoints or spares outlasts a failure, a cut-off or a revocation | Each waits for the rank's own engine, or for a condition that the news of all three ends. `MPIX_Comm_replace` works on a revoked communicator by design |
