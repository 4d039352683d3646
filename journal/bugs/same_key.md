# A refused command deleted the living run's claim to its folder

**Found by** a tester (a model).

**How it showed.** The same command was given twice with one key file. The second was refused, but a third then took the folder from the first.

**Cause.** Both had the same token and number, so the loser renamed its file over the winner's, and removed it.

**Fix.** Each run has [a token of its own](../proving-a-shared-folder.md).

**Not chosen.** `RENAME_NOREPLACE` is missing on NFS.

**Cost.** None.

**Test.** `ensemble/same_key`.
