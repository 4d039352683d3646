# A dead rank's put landed in shared memory that had been attached again

**Found by** a model, reading for a gap that an earlier reading had suspected: a put into a region that was mapped since the last survey.

**That gap** was closed when [every attachment of shared memory began to wait](attached_alias.md) for a survey, unless the put arrives during that very call. Only a put that was sent to an earlier region at the same address can do so. Such a put was unsafe even after the call.

**How it showed.** An owner heard of a death through a file, and detached a shared page. A neighbour attached it, stored under its own lock, and freed its window. The owner attached the page again, and the dead rank's delayed put replaced the store, in 3 runs of 3.

**Cause.** The two windows never had the page at once, so they were no aliases, and the put knew no date of the neighbour's.

**Fix.** A shared region that may lie where one was detached gets a date at the first far write to it. Writes there need an echo from after that. The rank also marks its log, so that the survey of a region that may be shared is never put off.

| Option | Verdict |
|---|---|
| Date the whole window at each attachment or detachment | Not built. A rank that keeps attaching would keep every far write waiting |
| Date private regions too | Not built. Their other windows are the same rank's, whose dates count already |

**What remains, by reading.** A put's checks can find its bytes detached, and the write just after them can find them attached. The owner's attachment must fall between the two.

**Cost.** At most one round trip for each machine that writes to such a region, and a reading of the clock for each far write to a dynamic window. An epoch with one put to such a region took 37 to 41 µs over loopback, in place of 22 to 35 (three runs of 2,000).

**Test.** `epochs/told_in_other_epoch-neighbour-reattached`. Its first form passed without the fix: the engine had not yet read of the detachment, and so [took the windows for aliases](handed_tile.md).
