# Programs' own locks, and locks that keep to one machine

Found by a tester of sites (a model), with a stand-in for Lustre's answers. Nothing here was run on Lustre or NFS.

| How it showed | Cause | Fix |
|---|---|---|
| Under `localflock`, a third of the appends at the shared pointer vanished, though each call succeeded | Each machine had the pointer's lock to itself | At the open, rank 0 also locks a far byte of the pointer's file. If any rank cannot see it, independent calls at the pointer are refused. Atomic mode rested on the same locks, and is refused likewise |
| A write hung behind the program's own `lockf` | A program's lock was told by `l_pid`, which `F_OFD_GETLK` gives as -1 on a network file system | It is told by its shape, or by keeping the library's holders out (below) |
| An atomic write waited for as long as another process kept its `lockf` | No bound | `MPI_ERR_FILE_IN_USE` after 3 s |

File calls return their errors by default, so a rank also prints the first of these for each file.

## Whose is a lock?

| Option | Why not, or why |
|---|---|
| Ask with `F_GETLK` | It passes the stand-in. But as we read Lustre's client, the answer keeps the request's kind, so the library's own locks would then name a process too, and be skipped |
| See that no badge is held, before or after | A holder can leave and return between two calls, as on a busy shared pointer |
| Lock an image of the bytes, far past the data | It never meets a finite lock, but a lock to the end of the file would then cover every byte, and `tail_lock` needs those before it |
| **Take every badge, and look again** | Chosen. Holders take their badge first, so what is still in the way is a program's |

A waiter tries that only after 1 ms, and it fails at once while any holder is there. A lock to the end of the file is never the library's, and needs no such look.
Programs' `F_OFD_SETLK` locks, which were waited for, now count like `lockf`.

**Cost.** Not timed. An open takes a few more `fcntl` calls, and one for reading one more reduction. A rank that is paused while it has every badge holds up the whole file, with the usual error after 3 s.

## What the first fix got wrong

| How it showed | Cause | Fix |
|---|---|---|
| Beside two processes that locked and unlocked in a loop, 13 of 28,549 atomic reads saw half a write | A lock was the process's own if `F_OFD_GETLK` saw it and `F_GETLK` did not. So was one that was let go between the calls, and its bytes were then used with no lock | It must also name this process, or be listed in `/proc/thread-self/fdinfo`. `/proc/locks` has the same, but reading it holds up every lock on the host |
| A write was refused while programs handed a lock on every 0.1 s | The 3 s ran from the first lock that it met | They start again whenever another lock is in the way. One process that takes the same lock again at once still looks like one that keeps it |
| A write hung behind a finite lock, if another ran to the end of the file and neither named a process | That lock covers the badges, so the finite one might be the library's | The process's own is passed. Any other gives the error after 3 s, since passing a library's lock could reorder changes. The release hung behind any such lock to the end, so nothing that worked is refused |

Beside a lock to the end that does name its process, an unnamed one is nearly always the library's, and is still waited for.

## Keeping the pointer another way

A log of moves, appended with `O_APPEND`, would need no lock. But appends are atomic between machines only on some file systems, and we could test none of them. A window would lose the pointer with its rank. So it is refused.
Ordered calls stay, since only rank 0 moves the pointer in them.

**Tests.** In `files/`: `lustre_localflock`, `lustre_refusals`, `lustre_own_lock`, `foreign_lockf`, `program_locks`, `lustre_program_locks`, `passing_locks`, `lustre_lifted_lock` and `lustre_tail_lock`.
