# Calls that were over at once never heard of a revocation

**Found by** a tester (a model).

**How it showed.** `MPI_Sendrecv` from `MPI_PROC_NULL`, a root's `MPI_Ibcast`, a leaf's `MPI_Ireduce` and `MPI_Recv` of queued messages went on succeeding after a death and a revocation.

**Cause.** Each path decided by itself whether to read the inbox, and these did so only if they had to wait.

**Fix.** `message::begin_call`, which begins every such call, takes whatever the engine has sent.

**Cost.** One load of shared memory in each call. A message from another machine that waits in the inbox when its receive begins is now kept first, and so copied once more.

**Tests.** `messages/deaf_to_revoke`.
