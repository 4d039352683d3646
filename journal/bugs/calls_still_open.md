# Ranks grew with each revocation and each replacement

Found by a tester (a model). Both are closed: `recovery/revokes` and `recovery/replace_growth` have held since `d921bc5b`. The rest tells of the time before.

| Case | What a user sees | Cause, and what a fix needs |
|---|---|---|
| `scale/revokes` | Every rank grows with every revocation in the job | Revocations go to everybody, and are never forgotten. They would have to name their members |
| `scale/replace_growth` | A rank's heap grows by about 850 bytes with each `MPIX_Comm_replace`, even if nobody has failed | Not traced. `MPIX_Comm_shrink` keeps nothing |

We considered letting a rank with no creation under way drop the revocation of a context that it does not have. Three users still ask about such contexts: a file about its freed parent, the spares about a pool, and the receiver about late messages.
Every engine would also go on growing, since peers compare a digest of the whole log of news. A lost revocation is a hang, and the growth is about 40 bytes a revocation in each rank, so we left it.
