# A member moved off its healthy host

Found by a tester (a model).

**How it showed.** Members needed two of three hosts, and the model exited or aborted on the second. Each failed for good.

**Cause.** The suspect was the lowest machine on which a rank had exited with a failure. Healthy ranks do that too, when they hear of a death or an abort.

**Fix.** An abort notes where a rank had died by then, and that machine is the suspect. Otherwise it is where the abort began.

**Cost.** None on a hot path.

**Test.** `test_a_member_leaves_the_machine_whose_rank_failed_first`.

**Still open.** If only the check notices, nothing says which machine spoiled the results. To leave each out in turn would give every member that truly fails one more whole run for each of its machines, so that was not built. `ensemble/bad_second_host` is expected to fail.
