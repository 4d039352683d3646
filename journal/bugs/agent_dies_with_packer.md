# A local machine was lost with a leftover at work, and the status was 0

**Found by** a tester (a model).

**How it showed.** The ranks had ended, and one had left `gzip` running on the host of `mpiexec`. That machine's agent was killed. The archive was cut, and `mpiexec` exited with 0. Other hosts gave 1.

**Cause.** The launcher took every local machine to have ended in order, even one whose agent had gone with no last word.

**Fix.** Such an agent counts as one that has hung up, as on any other host.

**Cost.** None while a job runs.

**Test.** Case `signals/term_kills_packer`, with `KILL`.
