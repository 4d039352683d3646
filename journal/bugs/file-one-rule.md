# One rule for late file changes

**Problem.** [Five late changes](file-last-late-changes.md#left-as-limits) could land after the next holder's, each with a test that was expected to fail. A nonblocking write was refused in a run with no fault, and a write hung beside two of a program's locks.

**The rule.** A change is made inside a kernel lock that every later holder meets, after every lock that may guard it has been confirmed inside that one. If either cannot be had, the call fails before it changes anything.
Each of the five was an exception to this, which we had called a limit. We were wrong about four, and mostly wrong about the fifth.

## Something to lock

A program's lock to the end of a file covers every byte that could stand for the data.

| Option | Why not, or why |
|---|---|
| Refuse the change | A `lockf` that keeps a second run off the output is common, and worked in the release |
| `flock` on the file | Programs and HDF5 use it too, and NFS turns it into the same `fcntl` lock |
| Always a hidden file | It needs a writable folder, which the release did not |
| **A byte of the folder, or a hidden file where the file system is not local** | Chosen. A folder's locks keep to one machine on a network |

A folder can be locked only to read, so a rank locks the byte and then looks for another's lock. That makes the library's holders take turns on the whole file, and so any lock still in the way is a program's.
This ended the hang behind an `F_OFD_SETLK` lock, and deleted the state in which a lock's owner was unknowable. A folder that cannot be read is replaced by the nearest above it.

From reading, we suspected one more: a writer that passed an `F_OFD_SETLK` lock let go of the byte that stood for the bytes that it left out. Staged (`within_ofd`), that held, since the next holder cannot take every badge while the writer has one.
But if the program let go during the pause, the next holder met no lock and looked no further (the scenes that end in `let_go`). Every holder now looks at that byte and at the substitute.

Two more next holders missed the substitute. One had opened a second link in another folder (`elsewhere`), so a local file's substitute now includes a byte of `/`. The folder's byte stays, since ranks in containers of their own share no root.
The other had no spare descriptor, and took its failure to look for an answer (`no_descriptor`). Its call now fails.

## Every rank's lock guards every part

Ranks with equally strong locks wrote each under its own, because turns had one writer each. Now all who can lock their bytes without waiting share a turn, so disjoint parts need one.
Interleaved parts would still need a turn each, so merging is allowed under every kind of lock, and the mergers' chunks take the turns. That deleted the comparison of locks' strengths, and the special case of `MPI_Win_lock_all`.

No step of a turn waits, so a nonblocking write runs the same routine. It waits for a target's answer by meeting again. Its file lock can outlast an MPI call, which needed two things:
another access through the same handle takes that lock away, and a rank that waits for a file lock takes its input. Without the second, `guarded_iwrite-threads` hung.
We did not let the holder write for all, since that confirms only one holder, and cannot serve atomic mode.
A holder's own part was still written before the call returned, until [it took its turn too](file-holders-own-part.md).

## A revoked close

| Option | Why not, or why |
|---|---|
| Wait for the other ranks | That is [the hang](file-not-revoked.md) which revocation ends |
| Never delete | It leaves a file behind at every recovery |
| Each rank keeps a kernel lock until it closes | A network file system keeps a dead machine's locks for a minute or more |
| **Each rank leaves a byte in the shared pointer's file** | Chosen |

The byte says that the rank has a window, and later whether it closed under a lock. A program with no window still loses the file at its first close.

After a death, the first survivor confirmed only its own locks. The survivors may wait for each other, so they now take a turn by agreements (`left_scratch-lost`).

## A shared holder that was cut off from its target alone

It sees just what it would see of the target's loss, but the other machines know more. The target's engine now gossips that it took a shared lock from a live rank, with the epoch's number as the version, so one item for each rank is kept.

What remains cannot be fixed. Let a target's machine be cut off from all, pass the lock to a rank of its own that writes, and lose power. Every survivor receives exactly what it would if the power had failed first.
A runtime must therefore refuse in both runs or in neither. The manual promises that a survivor can save after that loss (`saved_after_loss`). The same holds until the gossip has arrived.

## Cost

Microseconds before and after, for 16 ranks on two stand-in machines that share three cores of a busy host. Each is the best of five runs in one job. The collective writes interleave blocks of 64 bytes.

| Call | Under `MPI_Win_lock_all` | The same beside a `lockf` to the end | Under a shared lock each |
|---|--:|--:|--:|
| One rank writes 4 bytes | 25; 30 | 27; 32 | 4.4; 8.9 |
| One rank reads 4 bytes | 1.0; 4.6 | 5.2; 12 | 1.1; 5.4 |
| All write 4 bytes, each by itself | 118; 148 | 110; 1,094 | 5.3; 9.1 |
| A collective write of 64 bytes each | 454; 830 | 419; 856 | 252; 670 |
| A collective write of 256 KiB each | 2,248; 2,907 | 2,360; 4,213 | 98,929; 2,213 |

The look at the substitute opens the folder each time. Keeping it open would save that, but costs a descriptor for each folder.

## Not done

Two orders were still missed.

- A hidden file cannot be found from another folder (`lustre_late_change` with `elsewhere`). It has [since been fixed](file-lock-elsewhere.md).
- A holder's own part of a nonblocking write was not ordered by another rank's lock. That has [since been fixed](file-holders-own-part.md).

Nothing was run on a real network file system.

**Tests.** In `files/`: `late_change`, `lustre_late_change`, `cut_sharer-pair`, `guarded_iwrite`, `revoked_scratch` and `program_locks-tail-ofd`.
