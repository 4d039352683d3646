# A part of a nonblocking collective write landed on the next holder's

Found by a tester of the clients (a model). In both scenes a rank unlocks before its request has ended.

| How it showed | Cause | Fix |
|---|---|---|
| With no fault, a rank's part landed after its unlock, if the lock was a shared one on its own window | Such a lock never passes on, so it needs no confirming. The unlock finished only the work of locks that do | Every lock from `MPI_Win_lock` is tied to the write, which then takes turns |
| A holder had lost its lock, and its unlock said so. Another rank's part was still written | That error was shared only after the turns, which found no lock left to confirm | It goes to the next meeting, which ends the turns |

If an early unlock succeeds, the other ranks' parts come after it. They may not have made the call yet, so nothing can order those, and the manual says so.

**Cost.** A nonblocking collective write under a shared lock on the rank's own window, or on a shared window, is no longer merged. Under other locks it never was. Not timed.

**Tests.** `files/late_part` with `own` and `lost`. Both failed before the fix.
