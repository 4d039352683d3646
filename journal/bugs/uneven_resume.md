# After Ctrl-Z and a hang-up, hosts resumed 10 s apart

Found by a tester of the operator's tools (a model).

**How it showed.** A job was suspended and its terminal closed. The rank on `mpiexec`'s host had about 80 failed epochs, and with `--expel-after 5` that host was lost.

**Cause.** A stopped `mpiexec` has unread beats, so its death resets the connections. A firewall does that too, so the other hosts waited for 10 s of refusals.

**Fix.** While its calls to `mpiexec` are refused, a suspended machine asks a few other engines, and runs once one answers.

**Tried.** Resuming at the first refusal let a firewall wake one host, whose calls then failed. A tester of the fix (a model) showed that.

**Cost, and what is left.** If no host sees the hang-up, all resume after 10 s.
If `mpiexec`'s host falls silent instead, each agent still resumes when its own 900 s are over; that was not tested.

**Test.** `operator/uneven_resume`.
