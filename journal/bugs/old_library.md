# 0.1.0's library under a newer mpiexec

Found by a tester of the launcher (a model).

**How it showed.** With two prefixes side by side, a program linked against 0.1.0 fails with "TIDELOCK_ALARMS_FD is not set", and not with the message about versions.

**Cause.** That library reads the variable, which no longer exists, before it compares versions.

**Fix.** None. Relink the program, or put the new library in `LD_LIBRARY_PATH`.

**Cost, and what is left.** Setting the variable would only change the message of a job that fails anyway, with code kept for old programs alone.

**Tests.** None, since it needs an installation of 0.1.0.
