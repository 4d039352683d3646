# A rank that died in MPI_Finalize was never reported

**Found by** a tester (a model).

**How it showed.** A respawned rank ran under a script, and was killed while it waited in `MPI_Finalize`. Every other rank waited for it for ever.

**Cause.** From the call of `MPI_Finalize` on, only the script's end and status counted. But the rank still had to part from other worlds.

**Fix.** A rank tells its engine when `MPI_Finalize` is about to return. Any end before that is announced at once, with the program's own status.

**Cost, and what is left.** One more record for each rank. After `MPI_Finalize`, a script's status still decides.

**Tests.** Case `launch/killed_leaver`.
