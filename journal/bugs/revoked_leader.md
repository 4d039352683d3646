# A leader in MPI_Intercomm_create missed the revocation of its own communicator

Found by a model that read the waiting calls.

**How it showed.** The leader waited for the other leader, for ever if that one had gone into recovery.

**Cause.** The leaders' exchange watched only `peer_comm`.

**Fix.** It watches both. The leader that leaves keeps its send and its receive posted, so the other leader's late call meets that one, and learns that it failed.

**Other ways.** Abandoning the two transfers leaves the late leader's message in the queue. A second try with the same tag would take it, and the groups would be one call apart for good.

**What no fix can do.** A tester (a model) let the other leader skip the failed call, and then both try again with the same tag. The skipper's call meets the failed one and fails, and the other waits for its next.
Up to the end of that call, both leaders do exactly what they do in `leader_retry`, where it must fail. Only one of the two programs can work, and we keep the one in which both make every call, as MPI asks.
The skipper can repeat its call, or revoke `peer_comm`, or both can change the tag.

**Cost.** None measured.

**Tests.** `remains/revoked_leader`, `messages/leader_retry`.

**Still open.** If the other leader skips the failed call, its retry meets that call's letters and fails, and the first leader's retry waits for one more. A leader cannot tell a skipped call from a late one. `messages/leader_retry-skip` is expected to fail.

**Tried since.** A leader whose group was already revoked posted no letters. `leader_retry-skip` then held, and `leader_retry` hung, as the argument above says. That was undone.
