# A leftover that printed for ever kept the job from ending

Found by a tester of the launcher (a model).

**How it showed.** A rank left `yes` running, and the job's reader was slower than that. `mpiexec` never exited.

**Cause.** Time spent waiting for the reader did not count against any leftover, so that filters could finish.

**Fix.** That now holds only for filters. Against other leftovers the wait counts after a failed job. After one that succeeded, each 100 ms in which output got through counts, once no filter is left. So a reader that pauses costs nothing.

**Cost, and what is left.** A leftover that is no filter, and whose output takes a slow reader over 30 s, can be killed, with status 1. A filter that prints for ever, or such a leftover beside a filter after a job that succeeded, still holds the job.

**Test.** `operator/chatty_leftover`.
