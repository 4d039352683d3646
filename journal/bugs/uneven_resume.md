# After Ctrl-Z and a hang-up, hosts resumed 10 s apart

Found by a tester of the operator's tools (a model).

**How it showed.** A job was suspended and its terminal closed. The rank on `mpiexec`'s host had about 80 failed epochs, and with `--expel-after 5` that host was lost.

**Cause.** A stopped `mpiexec` has unread beats, so its death resets the connections. A firewall does that too, so the other hosts waited for 10 s of refusals.

**Fix.** A suspended machine runs while its calls to `mpiexec` are refused, and stops again if a call is taken.

**Cost, and what is left.** A firewall that rejects a suspended host's calls lets it run for that long, among peers that do not answer.
If `mpiexec`'s host falls silent instead, each agent still resumes when its own 900 s are over; that was not tested.

**Test.** `operator/uneven_resume`.
