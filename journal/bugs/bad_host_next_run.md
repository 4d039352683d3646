# A bad host failed a member in the next run

Found by a tester (a model).

**How it showed.** Members failed on a bad host, were excused, and waited for a good one. The run was stopped. The same command put them on the bad host again, and 6 of 20 failed for good.

**Cause.** The folder kept the excuse, but each run began with no suspicions.

**Fix.** Before it places such a member, the leader recalls the hosts of the excused attempt from the folder. A member that had started again, and was only stopped, keeps off the hosts that it had left by then.
At first it went by the attempt after the excused one. A later tester (a model) showed that this sent it back to a host on which it had since used up its restarts (`ensemble/last_restart_next_run`).

**Not chosen.** An excuse for each run. A member that fails late everywhere might then never use up its budget, and a batch script would submit itself for ever.

**Cost, and what is left.** None on a hot path, and the format is the same. The folder does not say which of an attempt's hosts was suspected. So that is lost if a large member had not yet started again when its run ended. `ensemble/large_waits_next_run` is expected to fail.

**Tests.** `ensemble/bad_host_next_run`, and `EnsembleMoves` among the unit tests.
