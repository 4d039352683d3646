# `MPI_Comm_disconnect` and `MPI_Finalize` did not wait for freed requests

Found by a tester of the clients (a model).

**How it showed.** A rank freed a long send's request, disconnected and reused the buffer. The receive succeeded with the new bytes. A freed receive was unfilled after either call.

**Cause.** `MPI_Comm_disconnect` was `MPI_Comm_free`. `MPI_Finalize` ended once every rank had called it, whatever was under way.

**Fix.** The first waits for the communicator's freed requests. The second waits for freed receives before it counts as finalized, which keeps their senders there. It gives one up once [an inquiry](gives-up.md) proves that no message will come.

**Cost.** A freed request that is never matched hangs `MPI_Comm_disconnect`, as the standard allows. It hangs `MPI_Finalize` only if a possible sender waits as a spare.

**Tests.** `messages/disconnect_early`.
