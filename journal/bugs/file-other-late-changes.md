# Other ways in which a lost lock's holder still changed a file

Found by testers of the files (models). The first column names scenes of `clients/late_change`, each of which fails without its fix.

| Scene | How it showed | Cause | Fix |
|---|---|---|---|
| `group_write`, `group_resize` | One rank held the lock for a collective call. Another was paused in its part, which landed on the next holder's data | Only a holder locked its bytes, and for a resize only an exclusive one counted | The ranks take turns: one locks its bytes, all confirm their locks, and it writes |
| `group_close` | A close deleted the file that the next holder had written | Rank 0 deleted, and confirmed only its own locks | The deletion is such a turn |
| `new_file` | A close deleted the next holder's new file of that name | It went by the name | It compares device, inode and time of birth |
| `second_deleter` | A holder waited for an earlier one's deletion, was paused in its own, and removed a third's new file | It had locked a file that no longer had the name | It looks at the name again once it has the lock |
| `lost_create`, `create`, `group_create` | A file that the next holder had deleted came back | An open checked nothing, and a missing file has no bytes to lock | A creation is a turn too, and locks a byte of the folder that stands for the name. Opens and deletions wait for it |
| `beside_lockf` | With the program's `lockf` on 8 bytes, a late write overwrote all 64 | One such byte made the write do without any lock | The bytes around the program's locks are locked |

An atomic write also waited for ever for the rank's own `lockf`, and now passes it. A deletion that failed dropped the program's `lockf` by closing a second descriptor, which now stays while the file has a lock.

**Other ways.** If one rank locked the bytes of all, they could write at once, but its death would unlock a paused rank's write, and atomic mode needs each rank's own lock. If all locked at once, ranks whose spans overlap would deadlock.

**Left open then,** and [since narrowed](file-last-late-changes.md). In a nonblocking collective write, a rank with no lock does its part while input is handled, where it cannot wait for a file lock. The close of a revoked file waits for no other rank, so it cannot ask a holder either.
In atomic mode an access [waited for another process's `lockf`](file-program-locks.md).
A folder's lock keeps to one machine on NFS, so creations are not ordered there. Nothing here was run on a network file system.

**Cost.** Not timed. Every open has one more reduction, and under a lock it opens the folder. A turn takes three reductions and a confirmation of every lock, and a collective write has one for each rank that relies on another's lock.

**Tests.** Those scenes. `an_atomic_write_passes_the_ranks_own_file_lock` and `a_failed_deletion_keeps_the_programs_lock` in `tests/files/locks.cpp`.
