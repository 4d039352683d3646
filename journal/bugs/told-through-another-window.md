# A dead rank's put replaces a write through another window

**Found by** a model, in [the trials of conflicting writes](../checks/shared-writes.md).

**How it shows.** A rank reads in a file that a far rank has died. It writes a value through a second window over the same bytes, and flushes. The dead rank's delayed put then replaces the value, even if the second window was locked exclusively after the news.

**Cause.** Each window keeps its own dates, so the target never [asks the origin](../asking-the-origin.md) on account of another.

**Fix.** A far write shuts the gates of the rank's other windows that have its bytes. It needs an echo from after their last lock, their last unlock, and their holders' conflicting writes. A window that is freed leaves the present date with those that overlap it.

| Option | Verdict |
|---|---|
| Only take the latest date among the windows | Not built. A rank that keeps locking the other window would overtake the write for ever |
| Ask once, for an echo from after the write's arrival | Not built. The origin may die while that echo is on its way |
| Grant no lock on any of the windows while a question is open | Not built. The same rule starved locks within one window |
| **Let locks and writes wait only for questions that are older than their own wait** | Chosen. It needs a new line of waiting writers, so it is larger than we had guessed |

**Cost.** These are thousands of rounds a second in `epochs/hot_overlap`, where 8 ranks on four machines put into one word through two windows. Each is the median of three runs of 1 s, on eight shared cores of a very busy host.

| Lock | All ranks, before | After | The slowest rank, before | After |
|---|--:|--:|--:|--:|
| `MPI_Win_lock_all` | 149 | 65 | 6.7 | 4.8 |
| Shared | 405 | 595 | 11.1 | 7.1 |
| Exclusive | 603 | 191 | 13.2 | 9.8 |

**What the first version missed.** Each of these lost the write in `epochs/told_in_other_epoch` at `b96f799d`.

| Variant | Now |
|---|---|
| The region is detached after the write | A dynamic window counts for every address between the lowest and the highest that it has ever had |
| The owner stores under a dynamic window's lock, and nothing was ever put through that | A far write looks at the rank's dynamic windows even if it knows of no overlap. A program with both kinds of window may so ask in vain |
| The other window's epoch has no lock | [Such writes are dated](told-in-fence.md) |
| The other window is another rank's | [Such windows take turns](../turns-of-aliases.md) |

A plain store under a lock that was taken before the news cannot be protected. That lock keeps nobody out of the first window, so [the argument for shared locks](told-in-epoch.md) holds.

**Tests.** `epochs/told_in_epoch` with `overlap`, `epochs/told_in_other_epoch`, `epochs/hot_overlap`, and six cases of `ServerTest`. The simulator has no overlapping windows.
