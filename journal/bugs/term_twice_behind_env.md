# Ranks that were started through env got SIGTERM twice

Found by a tester of the launcher's latest fixes (a model).

**How it showed.** `pkill -f ./model` on `mpiexec env A=1 ./model` gave each rank its signal, and then the agent's.

**Cause.** The witness, which bears the command, was believed only while the ranks' arguments held all of that command.

**Fix.** When a machine's first rank calls `MPI_Init` with arguments that are a part of the command, a witness with just those takes over.

**Cost, and what is left.** One more process start for such a machine. Ranks still get two signals from `killall mpiexec model`, before `MPI_Init`, and if the command names only a script.

**Test.** `operator/term_twice_behind_env`.
