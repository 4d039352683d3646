# The test of an overtaken rank's deadlock failed by chance

**Found by** CI, in both builds of one run, and by one rehearsal. I had seen it in that rehearsal, and submitted an older commit in the hope that the newer fixes were the cause. They were not.

**How it showed.** In `test_a_deadlock_with_an_overtaken_rank_ends[apart]` the writer got `MPIX_ERR_LOCK_RECLAIMED`. On idle cores it failed once in 32 runs.

**Cause.** The test was wrong. It wakes a reader that has been paused for the full 3 s, and lets the writer ask for the reader's lock once the writer's own machine calls the reader live.
That says nothing about the target, which is on a third machine and hears by another path. The writer's machine may not even have heard of the pause. A target that still knows the reader as paused takes its lock, as the manual says it may, and there is no deadlock to end.
With the target's news of the return put off by 100 ms, the test failed 6 runs of 6.

**Fix.** The writer waits to hear of the pause and then of the return, and the reader then makes a round trip to that target. The engine now tells targets before it tells the job, so that round trip follows the news. Every check and limit is the same, and the 5 s still count from the signal.

| Not built | Why |
|---|---|
| Let the holder's engine refuse a `Revoke` once its rank runs again | The engine too hears of `SIGCONT` late, so the race would only be narrower |

**Cost.** None.

**Test.** The same. It passed 40 runs of 40 in each build.
