# Intercommunicators hung after a death

**Found by** a tester of messages and one of recovery (a model).

**How it showed.** One group failed in the constructor, and the other waited for it, there (`groups_hang`) or in the merge (`intercomm_leader`). A barrier hung on an intercommunicator that had been shrunk to one group (`shrink_one_side`).

**Cause.** Only a leader knows the other group, so after its death nobody could tell them. Collectives assumed a remote rank 0.

**Fix.** Both constructors end with one agreement over both groups. Ranks that cannot join it say a word under their group's name, which the other group knows, and that ends its wait. They never vote, so nobody can have succeeded. Collectives with an empty remote group give `MPI_ERR_COMM`.

Revoking the new context, as the leader did before, leaves one group with a handle on which even a shrink hangs. Failing the shrink with `MPIX_ERR_PROC_FAILED` would make a program that repeats it loop for ever.

One gap remains, by reading. In `MPI_Intercomm_create_from_groups` the name is the group and the tag, so if a program repeats both and a leader dies in the second call, a slow rank may fail the first. A leader's wait through the revocation of its local communicator has [since been fixed](revoked_leader.md).

**Cost.** `MPI_Intercomm_create` takes one more agreement, and now waits for every member of the other group.

**Tests.** `cases/messages/groups_hang`, `cases/recovery/intercomm_leader`, `shrink_one_side`; `messaging/endings.cpp`.
