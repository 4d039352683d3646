# Asking the origin before a write

[The lease](03-leases.md) trusts a clock. A machine that is paused with its clock, or whose clock is slow, can apply a request that its origin gave up long ago.

## The rule

A frame that echoes the target's stamp *s*, in an unchanged era, proves that the origin had not given up when it saw *s*. So every epoch that had reached the target by *s* began before any error.
A write may land if its link's echo is no older than the arrival of every epoch that was granted there. That uses the order of one clock's readings, and neither its rate nor its value.

## Options

| Option | Verdict |
|---|---|
| Send nothing before the grant | An earlier trial cut a hot lock's rate 17-fold, and it misses shared holders |
| Ask only after an epoch in a gate | Cheap, and passes the reported case. It misses a third machine that was paused too, and slow clocks |
| Ask for every request | Needless for a machine that has the target to itself |
| **Ask when another source's lock has arrived since the echo** | Chosen |

## Details that mattered

- One machine's epochs of one era are given up together, so they never need asking on each other's account.
- A shared holder can be overtaken after its grant, so it is checked at each write. Its records are parked until the echo comes, and no lock is granted meanwhile, or a stream of short shared epochs would starve it.
- I first meant to check every kind at its first write. An exclusive epoch that had arrived whole would then leave an empty report if its machine fell silent, so those are checked before the grant.
- A parked epoch's `Confirm`, `Query` and release overtake. A `Confirm` that waited could be lost to a reclaim, and saved bytes be reported.
- An epoch with no lock in a gate counts as begun when the engine finds it. So did those with locks, until [fewer questions](fewer-questions.md).
- Gets are not asked about: the bytes of a late one go nowhere.
- I first left out fence and post/start epochs, since the message that orders them ends the lease. But a post/start epoch hears only from its own group: see [the bug](bugs/still-clock-post.md).

## Cost

A contended lock takes two round trips and twice the packets, though the lock is not held across the second when there is a queue.
A machine that falls silent between its request and the question holds up that target until it returns or is found unreachable.
