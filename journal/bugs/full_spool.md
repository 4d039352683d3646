# Output that a cut-off host had no room for was lost, with status 0

Found by a tester of the launcher (a model).

**How it showed.** A host could not reach `mpiexec`, and the disk of its working directory was full. Its output was lost, and the job exited 0.

**Cause.** Nothing looked at the result of a write to the spool file.

**Fix.** A write that fails goes to the other folder. If that fails too, every later message to `mpiexec` carries the error, which it names and counts as a flaw. The agent finishes writing before it reports its end.
Since `mpiexec` may never hear from that host again, its ranks' exit status of 0 becomes 1, which the engines spread.
That comes too late if they have exited. So each beat says whether a folder has 16 MiB free, and a job fails that ends with no last word from a host that had not.

**Not chosen.** Holding the ranks back stalls a job whose `mpiexec` is gone for good, and ending it at once loses the run.

**Cost, and what is left.** Up to one piece of output repeats in the second file. A job fails whose unheard host was short of room, even if it had nothing to write.
The status is still 0 if the room runs out only during the cut, or by a quota, and the host's ranks have all exited before the write fails, and the cut outlasts the job. `mpiexec` says that it had no last word from the host.
By then no engine is left to carry the news. Failing every job with an unheard host would fail those whose output is safe in the spool, and holding each rank's exit until its output is safe would make every job's end wait for its reader.

**Tests.** `operator/full_spool` and `late_spool`. The prediction has since given way to [a reserve](../reserved-spool.md).
