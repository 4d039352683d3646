# A holder's own part of a nonblocking collective write

**Problem.** A rank that held a window's lock wrote its part before `MPI_File_iwrite_at_all` returned, so only its own locks were confirmed. If another rank of the call had lost the lock that guarded those bytes, the part landed after the next holder's write.
Reading the code showed a second rank that did so: one with no window at all, in atomic mode or on NFS. Other ranks of the file can still have windows.

**Fix.** Every part of a nonblocking write that takes a file lock now waits for [its turn](file-one-rule.md#every-ranks-lock-guards-every-part). If no rank has a lock to confirm, a rank writes as soon as it has its bytes, so programs without windows keep no file lock between two calls.

That leaves the rank that unlocks before its turn has come. The release promised that its lock guards its part.

| Option | Why not, or why |
|---|---|
| The unlock waits for the turn | It deadlocks when the other ranks need that lock to reach the call, as in the counter of `iwrite_unlock` |
| The part is written later | It could land after the write of that lock's next holder, in a run with no fault |
| The part is refused | A program that worked in the release would lose its data |
| **The unlock writes the part** | Chosen. It is then an independent write under the rank's own locks |

Only the unlock of a lock that the rank had at the call does this. A program that exchanges halos under other locks while its output is under way keeps the full order.
The unlock's error stays apart until the turns have ended. In the shared record it would have made one rank leave the turns a meeting before the others.

**What cannot be had.** A part that an unlock writes is not ordered by another rank's lock. That rank may not have made the call yet, so nobody knows what it will hold, and the first row forbids waiting to hear.

**Tests.** In `files/`: `late_change-group_own_lock_iwrite`, `iwrite_unlock` and `guarded_iwrite`.
