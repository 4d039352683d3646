# `MPI_Comm_disconnect` did not wait for freed requests

Found by a tester of the clients (a model).

**How it showed.** A rank freed a long send's request, disconnected and reused the buffer. The receive succeeded with the new bytes. A freed receive was unfilled after the call.

**Cause.** `MPI_Comm_disconnect` was `MPI_Comm_free`.

**Fix.** It first waits for the communicator's freed requests.

**Cost.** A freed request that is never matched hangs the call, as the standard allows.

## A freed receive was unfilled after `MPI_Finalize`

MPICH and Open MPI lose it too, but the standard allows the program. A rank left when all had said that they had finalized, and that news overtakes messages.

**Fix.** A rank with an unfinished freed receive asks each possible sender whether it has sent all, before it says that it has finalized. A rank answers once it is in `MPI_Finalize` or waits as a spare. The answer travels behind its messages, so the receive is then either matched, and is awaited, or never will be, and is cancelled. Senders cannot leave meanwhile, so they need no change, and buffered sends are covered.

| Other way | Why not |
|---|---|
| Wait at the receiver with [the inquiry](gives-up.md) | It was built and undone. A spare never answered, since it waits for the asker to finalize. Each receive also had 2 s of patience, so 64 ranks took 23 s |
| Complete freed sends at the sender | A short send is complete when it leaves. A prototype failed 6 runs of 6 |
| The same, and the engine holds back "finalized" until the rank's records are acknowledged | Not built. Every job would pay a round trip at its end, and behind a cut a rank that has finalized would count as unfinished |

**Cost.** Nothing without such a receive. With one from `MPI_ANY_SOURCE`, two frames for each member, and so connections to all their machines. A spare that has answered, is then taken, and sends to that receive is not waited for.

**Tests.** `messages/disconnect_early`, `messages/freed_receive` and `messages/freed_until_finalize`.
