# One team's restart stalled every team of a long queue

**Found by** a tester (a model): 7 s, with 1,000 teams and a million tasks.

**Cause.** An attempt that claimed its own task again counted that as a release, so every other taker surveyed the whole queue under its lock.

**Fix.** A claim counts a release only if the taker's seats named another undone task.

**What is left.** A task that really comes free, as when a team has to wait for slots, still costs each taker a survey of all tasks.

**Test.** `limits/long_queue`.
