# A member moved off its healthy host

Found by a tester (a model).

**How it showed.** Members needed two of three hosts, and the model exited or aborted on the second. Each failed for good.

**Cause.** The suspect was the lowest machine on which a rank had exited with a failure. Healthy ranks do that too, when they hear of a death or an abort.

**Fix.** An abort notes where a rank had died by then, and that machine is the suspect. Otherwise it is where the abort began.

**Cost.** None on a hot path.

**Test.** `test_a_member_leaves_the_machine_whose_rank_failed_first`.

**Still open.** If only the check notices, nothing says which machine spoiled the results. With `--max-retries`, the member [leaves them in turn](stalling_host.md). Within one extra attempt no rule can do: on two of three machines, whichever it keeps may be the bad one. `ensemble/bad_second_host` is expected to fail.

**Tried, and dropped.** A prototype excused each attempt until the member had left every machine once. That case and `ensemble/stalling_host` then held. But a member that fails everywhere ran 3, 9 and 17 times on 2, 8 and 16 machines, and not twice. The manual promises at most one attempt beyond the budgets.
