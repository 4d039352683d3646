# Ranks that outlived their agent

Found by a tester of the launcher (a model).

**How it showed.** Ranks under `timeout` ran on after their agent was killed and `mpiexec` had exited. 0.1.0 ended them.

**Cause.** The fix of [dropped_output.md](dropped_output.md) stopped the launcher from killing all its descendants. The lifeline kills only the machine's process group, which `timeout` and `setsid` leave.

**Fix.** For each rank under a wrapper the engine holds both ends of a pipe, each set to send that process `SIGKILL` when the other closes. So the kernel kills the rank when the engine dies, whoever else has died.

**Cost, and what is left.** Two more descriptors in the engine for each wrapped rank. Having `MPI_Init` reopen the lifeline was rejected on paper: older kernels signal a pipe's readers whenever any of them closes, so one rank's exit would kill the rest. A process that left the group and never called `MPI_Init` still outlives a killed agent.

**Tests.** Case `operator/agent_orphans`.
