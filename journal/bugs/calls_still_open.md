# Bugs of the calls that are still open

Found by testers (models). No fix was tried: time ran out. Their cases are expected to fail.

| Case | What a user sees | Cause, and what a fix needs |
|---|---|---|
| `answers/team_leak` | `MPI_Comm_create_group` keeps memory for each tag, until the parent is freed | Each group and tag is a series of agreements, whose last decision a slow member may still need. Retiring it races with the tag's next use. The first member could hand out a fresh context, on which the agreement would run |
| `scale/revokes` | Every rank grows with every revocation in the job | Revocations go to everybody, and are never forgotten. They would have to name their members |
| `scale/type_blowup` | An indexed type of long blocks of records takes memory for each record | See the case |
