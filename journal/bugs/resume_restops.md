# After Slurm had resumed a job, mpiexec stopped it again for good

**Found by** a tester (a model), in 5 of 8 batch jobs that `scontrol` suspended and resumed.

**Cause.** Slurm sends `SIGTSTP`, and `SIGSTOP` 2 s later. By then `mpiexec` is 2 s into its wait of 3 s for hosts that have stopped without confirming. On waking it found that time over and stopped itself, which erased the `SIGCONT` that it had not yet read.

**Fix.** It reads its signals before it decides to stop.

**Other ways.** Stopping by a `SIGTSTP` that was left pending would be atomic, but the kernel ignores that signal in an orphaned process group. So a stop and a resumption that both fall between the reading and the stop can still be missed. Slurm's comes a second earlier.

**Cost.** None on any path of a running job.

**Test.** `signals/resume_restops`, which fails without the fix. The tester's case under Slurm passed six suspensions with it.
