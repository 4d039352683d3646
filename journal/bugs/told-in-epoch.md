# A dead rank's put replaced a flushed write of a shared epoch that was still open

**Found by** reasoning, as what [the fix before](told-while-holding.md) had left. `epochs/told_in_epoch.sh` then showed it in 18 of 18 runs, for near and far holders, under shared locks and `MPI_Win_lock_all`.

**How it showed.** A rank held a shared lock, read in a file that a far rank had died, wrote a value and flushed. The dead rank's delayed put then replaced the value.

**Cause.** The target [asked the origin](../asking-the-origin.md) only on account of epochs that had begun or ended. What a holder did in between counted for nothing.

**Fix.** A target remembers where and when its shared holders have written. A far write that conflicts with another source's write needs an echo from after that write.
Two writes conflict if they may share a byte, and at least one is a put or an `MPI_REPLACE`. Two sums do not, and nor do two compare-and-swaps, since the later one works on the earlier one's result.

| Option | Verdict |
|---|---|
| Ask about every far write beside another source's holder | Every write under `MPI_Win_lock_all` would wait |
| Ask whenever the bytes overlap | A hot counter would ask for each ticket |
| Drop the overlapping bytes, as if the put had come first | The origin may be alive, and have issued it after it heard of the flush |
| Take the bytes from the ledger, or from a gate's log | Both forget a write once it is flushed. A log that kept them would send a rank to the engine every 2,048 writes |
| Hold back other writers during every question | A summary that overstates would then stop the whole target for nothing |
| **Ask on a conflict, and hold others back only for a second question** | Chosen |

**What is remembered.** `SharedWrites` keeps the last 64 writes that replace and the last 64 that combine, and tells the columns of an array apart. Of older ones it keeps an interval for each of eight classes of sources.
All is dropped when the lock is free, since the dates of released locks then cover it. A rank in a gate widens one of two intervals in its seat. The engine empties them whenever it shuts the gate, and dates them then.

**Why the questions end.** If the bytes are written again while the question is out, the write joins a line. Other sources' writes to that target, in the gate too, wait for the first in that line.
At first a machine that fell silent just then held up those writers until it was found unreachable, and every question kept new locks out. [A later check](../checks/shared-writes.md) changed both.

**A wrong first version.** A holder that waited in this way counted as idle, and lost its lock at `--hold-limit`. One of 20,000 fresh seeds showed it: `--seed 164745464 --fatal-errors`.

**Cost.** These are thousands of operations a second under `MPI_Win_lock_all`, with 4 ranks on two machines and four cores of a very busy host. Each is the median of five runs of 0.5 s, taken in turn.

| Work | Before | After |
|---|--:|--:|
| Halos of 512 bytes | 403 | 414 |
| Far ranks' fetch-and-add on one word | 97 | 96 |
| A near put and its flush | 23,400 | 19,600 |
| Far ranks' streams of one-word puts, beside near ones | 10,200 | 5,500 |
| Sixteen one-word puts to random places, then a flush | 2,080 | 940 |
| Far ranks' swaps on one word, beside near ones | 100 | 38 |

**What no runtime can do.** The owner of a window can hold a shared lock and redo the work by a plain store. The old put can still land on that.
The store makes no call. Whatever the target asks first, the origin can die while the answer is on its way, and the owner can hear of that and store before the put is applied.
The target sees just what it sees in a run with no death, in which it must apply the put. A holder's read is no better off unless every write beside a reader waits, and a shared lock never promised to keep writers out.
The owner's `MPI_Win_sync` could be dated like a write. That would make the test hold and mend nothing, since the put can land between the store and that call.
MPICH 5.0.2 and Open MPI 5.0.11 lost such a store in 5 of 5 runs each, after `MPI_Win_sync`. They ran over UCX's TCP on one host, with their options for surviving a death, and the owner saw the death in `/proc`.
The dead rank's lock leaves its usual report, which a holder sees only if it counts the reports after the reclaim.

**Tests.** `epochs/told_in_epoch`; `epochs/alias_in_write-owner`, which holds the engine between its checks and the write, and is in `open/limits.txt`; `epochs/hot_swap`; and five cases of `ServerTest`.
The simulator's checker now refuses a failed epoch's write that undoes one that was issued after the failure.
