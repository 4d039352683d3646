# After Ctrl-Z, an abort started the team again

Found by a tester (a model).

**How it showed.** A job was suspended for 5 s. A later `MPI_Abort` with 7 started the team again, and the job exited with 0.

**Cause.** A machine took any sleep of 3 s for a silence of its own.

**Fix.** Only the part of a sleep in which others ran counts. The detector already measured that, as the jump of the shared clock.

**Cost.** A machine learns of its silence from the first datagrams, not at the moment it wakes. An abort that comes first is excused as long as its end has not been reported, which takes at least 250 ms.

**Tests.** `teams/suspension_excuses_abort`.
