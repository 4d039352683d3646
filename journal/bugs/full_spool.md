# Output that a cut-off host had no room for was lost, with status 0

Found by a tester of the launcher (a model).

**How it showed.** A host could not reach `mpiexec`, and the disk of its working directory was full. Its output was lost, and the job exited 0.

**Cause.** Nothing looked at the result of a write to the spool file.

**Fix.** A write that fails goes to the other folder. If that fails too, every later message to `mpiexec` carries the error, which it names and counts as a flaw. The agent finishes writing before it reports its end.
Since `mpiexec` may never hear from that host again, its ranks' exit status of 0 becomes 1, which the engines spread.

**Not chosen.** Holding the ranks back stalls a job whose `mpiexec` is gone for good, and ending it at once loses the run.

**Cost, and what is left.** Up to one piece of output repeats in the second file. If the host's ranks have all exited before the write fails, and the cut outlasts the job, `mpiexec` says that it had no last word from the host and gives the job's status.

**Test.** `operator/full_spool`.
