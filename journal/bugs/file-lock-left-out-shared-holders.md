# A paused holder's file write overtook a shared holder's

Found by a tester of files (a model), with faults that the [file lock around the check](../file-lock-around-the-check.md) had brought.

| How it showed | Cause | Fix |
|---|---|---|
| An exclusive holder was paused in its write. The next holder's lock was shared, and its write was overwritten. Under `MPI_Win_lock_all` it read two values in one epoch. | Only reads waited under a shared lock, and `MPI_Win_lock_all` counted as no lock. | Under any lock, reads, writes, resizes, deletions and opens wait for a writer's `fcntl` lock. |
| With the program's `lockf` from byte 4096 to the end, a write of byte 0 never returned. | That lock also covers the far bytes that name a holder and a waiter. | The bytes are locked without those. Doing without any lock, as the tester suggested, would have left the write unordered. |
| A collective read of other bytes than a paused writer's failed after 3 s. | It asked for the size, which waits for the whole file. | It waits only for its own bytes. |
| With an error handler on the window alone, the next holder's write waited for as long as the pause lasted. A checker of the changed tests (a model) found this one. | Only the communicator's handler bounded the wait. | So does that of a window on which the waiter holds a lock. |

An open under a lock looks at the file through a second descriptor, and closing that dropped the program's `lockf` locks. If the file has any lock, the descriptor now stays until the close.

A rank that wrote under a shared lock, and lost it, was [a bug of its own](file-shared-holder.md).

**Cost.** Not timed. Under a shared lock or `MPI_Win_lock_all`, a read or write takes one `fcntl` call if nobody is writing, and an open opens the file twice.

**Tests.** `clients/shared_successor`, `clients/tail_lock`, `clients/unrelated_read`, `remains/paused_write-window_handler`; in `tests/files/locks.cpp`, `a_late_change_comes_before_a_shared_holders` and `an_open_under_a_windows_lock_keeps_the_programs_lock`.
