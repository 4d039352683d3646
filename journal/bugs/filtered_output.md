# Filtered output

Found by a tester of the launcher (a model).

**How it showed.** Output through a wrapper's `exec > >(filter)` was lost, with status 0.

**Cause.** The agent killed everything left as soon as the engine had ended.

**Fix.** It kills only what does not read from a pipe, and waits for the rest: 30 s after success, not counting waits for a slow reader, and 2 s otherwise. If one must be killed, the job fails and says why.

**Cost, and what is left.** Waiting for the end of the ranks' pipes was rejected, since every daemon would then delay the job, and it misses ranks that write to files. A helper that ignores the end of its input now costs 30 s and status 1.

**Tests.** Case `operator/filtered_output`; `test_a_ranks_filter_is_waited_for_and_its_daemon_is_not`.
