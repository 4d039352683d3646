# Many small messages ended a rank that had no memory

Found by a tester (a model).

**How it showed.** `MPI_Ssend` or `MPI_Sendrecv` aborted behind 4000 unread messages. It came with 4b08fb2f.

**Cause.** Only payloads are spilled. Envelopes came out of the reserve, whose end was fatal.

**Fix.** The call gives `MPI_ERR_OTHER`, since it may have taken effect, and part of the reserve is kept for that. A first try threw a plain error, whose report found no memory. Spilling envelopes too would let the call finish; that was not tried.

**Cost.** 8 KiB more reserve. The outcome of such a call is unknown to the program.

**Tests.** `messages/no_mem_small_messages`.
