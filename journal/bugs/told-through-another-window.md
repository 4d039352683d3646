# A dead rank's put replaces a write through another window

**Open.** A fix is kept as [a patch](../paths/ask-for-other-windows.patch). It changes when locks are granted, and its tests had not finished in time for the release.

**Found by** a model, in [the trials of conflicting writes](../checks/shared-writes.md).

**How it shows.** A rank reads in a file that a far rank has died. It writes a value through a second window over the same bytes, and flushes. The dead rank's delayed put then replaces the value, even if the second window was locked exclusively after the news.

**Cause.** Each window keeps its own dates, so the target never [asks the origin](../asking-the-origin.md) on account of another.

**The patch.** A far write shuts the gates of the rank's other windows that have its bytes. It needs an echo from after their last lock, their last unlock, and their holders' conflicting writes. A window that is freed leaves the present date with those that overlap it.

| Option | Verdict |
|---|---|
| Only take the latest date among the windows | Not built. A rank that keeps locking the other window would overtake the write for ever |
| Ask once, for an echo from after the write's arrival | Not built. The origin may die while that echo is on its way |
| Grant no lock on any of the windows while a question is open | Not built. The same rule starved locks within one window |
| **Let locks and writes wait only for questions that are older than their own wait** | The patch. It needs a new line of waiting writers, so it is larger than we had guessed |

**Cost.** These are thousands of rounds a second in the patch's `epochs/hot_overlap`, where 8 ranks on four machines put into one word through two windows. Each is the median of three runs of 1 s, on eight shared cores of a very busy host.

| Lock | All ranks, before | With the patch | The slowest rank, before | With the patch |
|---|--:|--:|--:|--:|
| `MPI_Win_lock_all` | 149 | 65 | 6.7 | 4.8 |
| Shared | 405 | 595 | 11.1 | 7.1 |
| Exclusive | 603 | 191 | 13.2 | 9.8 |

**Tests.** `epochs/told_in_epoch` with `overlap` is expected to fail, under a shared and an exclusive lock. With the patch, 78 forms of that case kept the value, in one run each.
Of those, 33 had a second window, over allocated, created or dynamic memory. All of `ServerTest` passed, with three new cases, and so did 3,000 fresh seeds of the simulator.

**How to go on.**

- Apply the patch. All of `tests/contract` and the cases of epochs have since passed with it. Have somebody else try it, as the like fix within one window had two regressions. Run the cases of reports, the sanitizers and the lint. The simulator has no overlapping windows, and should get some.
- Measure dynamic windows. Each far write to one is decoded once more and walks the list of windows, even if none overlaps it.
- Try a silent machine on real processes. Its question holds up the locks and writes of these windows for up to two leases.
- By our reasoning, the patch misses windows of two ranks over the same memory, a region that is detached after the write, and an epoch with no lock in the other window. It also misses a plain store under a lock that was taken before the news.
- Then rewrite the known issue in `README.md`, `docs/limits.md` and `docs/failures.md`.
