# MPI_Intercomm_create_from_groups hung after a cut-off

**Found by** a tester of membership (a model), who also proposed the fix.

**How it showed.** One group spanned a lasting cut, and the other lay wholly on one side. The whole group waited for ever.

**Cause.** Since each call has [a series of its own](team_leak.md), the second round begins with a letter and not with an agreement. The spanning group's root had failed in the first round, so it sent none, and it was alive and on the waiters' side.

**Fix.** Every wait of a meeting fails if a member is cut off, as an agreement does.

**Test.** `messages/groups_cut_off`.
