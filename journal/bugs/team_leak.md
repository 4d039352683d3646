# MPI_Comm_create_group kept memory for each group and tag

Found by a tester of the calls (a model).

**How it showed.** A program that gave each task a team with a tag of its own grew until the parent communicator was freed. `MPI_Comm_create_from_group` grew for ever.

**Cause.** Each group and tag was a series of agreements, and a series keeps its last decision for a slow member.

**Fix.** The first member names a new series for each call, and the name goes down a tree. A member whose parent in the tree has died tells the job that it stays away. A closing round ends the call and the series.

**Other ways.** Closing the old series and using its name again fails on paper: after a death, a slow member cannot tell a new call's vote from an old one's, and would answer with the old context.
Sending the name from the first member to each would dial every machine.

`MPI_Intercomm_create_from_groups` kept two series for each pair of groups and tag. Both its steps, within each group and over both, now go the same way.

**Cost.** Five trips along the tree, where there were two. `MPI_Intercomm_create_from_groups` takes ten, where it took six.

**Tests.** `answers/team_leak`; `messages/team_death` guards the new path. Both take `groups` for the intercommunicator.
