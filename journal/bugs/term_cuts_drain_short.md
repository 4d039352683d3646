# A signalled host was killed while it passed on its copies

**Found by** a tester (a model). Two hosts that held both copies of two saves got `SIGTERM` with `--grace 60`, and were killed after 10 s.

**Cause.** Without a folder, the agent ended a machine 4 s after its last rank. And only jobs with teams drained it.

**Fix.** The engine tells its agent whether it may hold copies. If so it drains, in any kind of job, and stays until it has retired or the grace is over. The grace now counts from when the ranks get the signal, which had left them 23 s of 25.

**Cost.** A host whose copies have nowhere to go stays for the whole grace.

**Tests.** `cases/teams/term_cuts_drain_short`; `test_a_signalled_host_passes_its_copies_on_without_teams`.
