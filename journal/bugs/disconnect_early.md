# `MPI_Comm_disconnect` did not wait for freed requests

Found by a tester of the clients (a model).

**How it showed.** A rank freed a long send's request, disconnected and reused the buffer. The receive succeeded with the new bytes. A freed receive was unfilled after the call.

**Cause.** `MPI_Comm_disconnect` was `MPI_Comm_free`.

**Fix.** It first waits for the communicator's freed requests.

**Cost.** A freed request that is never matched hangs the call, as the standard allows.

**Still open.** A freed receive can be unfilled after `MPI_Finalize`, as in MPICH. Waiting there until [an inquiry](gives-up.md) proved that no message would come was tried and undone. With receives that are never matched it hung beside a spare, and took 23 s on 64 ranks.

**Tests.** `messages/disconnect_early`, whose form `finalize` is expected to fail, and `messages/freed_receive`.
