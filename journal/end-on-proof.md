# A machine ends only when its output is accounted for

**Problem.** `mpiexec` cannot tell a host that is cut from it, and has its output in a file, from one that has lost power. Only the engines still talk to such a host, and they ended before it had written anything.

| Option | Why not, or why |
|---|---|
| Fail every job with an unheard host | Most have their output safe |
| Hold a machine's end until its output is shown | Every job's end would wait for its reader |
| Write the file at once if the last output is not acknowledged | Each short cut would leave files and repeated lines |
| Pass the agent's last word through another agent | Agents would need a port of their own |
| **Hold it until `mpiexec` has heard of the end, or the file is synced** | Chosen. Whoever has heard can judge a later silence, and the reader is not waited for |

A held machine is listed in the job's progress. Without that, a program that may outlive a machine would have succeeded after the loss of a held one.

A later world's end is held too, if its ranks there finalized. The machine's loss is then a loss of those ranks, and is judged as one after `MPI_Finalize`. The first form missed that: a spare host's word that it held no output was from before it had ranks.

**What went.** [The reserve](reserved-spool.md) no longer has to hold all that may still come, since a failed write now reaches the engines. So its forecast of a shortage, the ranks that were made to fail, and the rule for hosts without a reserve are deleted.
