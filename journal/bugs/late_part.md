# A part of a nonblocking collective write landed on the next holder's

Found by a tester of the clients (a model). In both scenes a rank unlocks before its request has ended.

| How it showed | Cause | Fix |
|---|---|---|
| With no fault, a rank's part landed after its unlock, if the lock was a shared one on its own window | Such a lock never passes on, so it needs no confirming. The unlock finished only the work of locks that do | Every lock from `MPI_Win_lock` is tied to the write, which then takes turns |
| A holder had lost its lock, and its unlock said so. Another rank's part was still written | That error was shared only after the turns, which found no lock left to confirm | It goes to the next meeting, which ends the turns |

If an early unlock succeeds, the other ranks' parts come after it. They may not have made the call yet, so nothing can order those, and the manual says so.

**Cost.** A nonblocking collective write under a shared lock on the rank's own window, or on a shared window, is no longer merged. Under other locks it never was. A tester (a model) measured 617 to 781 ms for a million interleaved doubles at each of six ranks, against 61 to 127 ms before. The fix was kept, since a merger would write the bytes after the unlock.

**Open at the time.** If the holder's own part was written before it lost the lock, its unlock confirms nothing, and the others' parts still land. It could confirm for every request that has not ended, at a round trip for each. That was not tried.

**Tests.** `files/late_part` with `own` and `lost`. Both failed before the fix. With `written` it has held since [a simpler rule](../files-one-simpler-rule.md).
