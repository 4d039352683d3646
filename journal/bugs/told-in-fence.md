# A dead rank's put replaced a put of the same fence epoch

**Found by** reasoning; the manual called it a limit.

**How it showed.** A rank read in a file that another had died, and put the same word in the open fence epoch. The dead rank's delayed put then replaced it.

**Cause.** [Conflicting writes](told-in-epoch.md) were dated only under a shared lock.

**Fix.** Writes with no lock are dated too, at the engine and in a gate, and they give way to a second question. When the lock becomes free, their dates move to those of released locks instead of being dropped.

**Cost.** A far put of a fence or post/start epoch waits for an echo if another machine has written those bytes since its own machine last heard from the target. A local one widens an interval. [The costs](../costs-of-fixes.md) has the timings.

**Tests.** `epochs/told_in_other_epoch` with `fence` and `other_fence`, and `ServerTest.AWriteWithNoLockIsStillDatedAfterALockHasComeAndGone`.
