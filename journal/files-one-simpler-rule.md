# A simpler rule for files under a window's lock

## The problem

A write was lost when an NFS server also ran ranks (`served_write.c`, `served_name.c`). Each rank chose what to lock from
its own `fstatfs`, and the server sees ext4 where its clients see NFS. So the old holder and the next locked different things:

| Change | On the server | On a client |
|---|---|---|
| A creation or deletion | A byte of the folder | A hidden file |
| A write beside a program's lock to the file's end | Bytes of the folder and of `/` | Nothing, if that lock was the rank's own |
| A write beside a program's lock on a range | The far byte that stands for bytes left out | Nothing, and it did not look at that byte |

The third was found while fixing the others. Besides, four hangs were open, all in nonblocking collective writes that kept a
file lock between two MPI calls: a waiting unlock, an endless `MPI_Test`, a stalled thread, and a write stuck behind an earlier one.

## Options

| Option | Verdict |
|---|---|
| Agree on the kind of file system at the open | No: the two holders open the file separately, and perhaps only one at a time |
| Take every kind of lock everywhere | No: it keeps all the mechanisms, and doubles their cost |
| Lock the same things everywhere, and refuse where nothing can be locked | Chosen |

## The rule

1. What is locked does not depend on the file system. A name is always a hidden file, and every rank takes and looks at the far byte.
2. Beside a program's lock that runs to the file's end, a guarded change gives `MPI_ERR_FILE_IN_USE`. A guarded change holds its badge, so no such lock
   can begin during one, and readers may pass that lock freely. The substitute lock, the attributes, the engines' marks and the canvass are gone.
3. In a nonblocking collective write, a rank that holds a lock writes its part within the call. No file lock outlasts a call, and an unlock does no file work.

A lock on only the file's tail is refused too, although the written bytes could be locked. The writer would have no badge. Once the program let go, the next
holder would take all badges, conclude that the writer's lock was a program's, and pass it.

**What becomes of a rank with bytes and no lock, while another holds one?** Writing its part unguarded would keep every such program running, and silently lose writes in
those that followed the manual ("one rank may hold the lock for all"). It is refused, which also stops programs whose lock had nothing to do with the file.
The error names the remedy, and it comes in every run, not only after a fault. Reads needed no change: they confirm nothing, so they never kept a lock.

**What was lost without an error.** A rank that held some lock of its own, and relied on another rank's for the file, wrote at once under its own alone. [A later entry](files-unrelated-lock.md) replaces point 3 for that reason.

**Costs.** A guarded creation or deletion on a local disk now makes and removes a hidden file, and meets the limits of a full disk that only network file systems had.
An access on NFS asks for one more lock. Neither was timed, and nothing was run on a real NFS.

## Tests that the rule outdates

All are in `tests/cases/files`, but for the last. Those marked † lost a promise, and are not as strict as before.

| Test | It required | Now |
|---|---|---|
| † `late_change group_own_lock_iwrite` | A part is guarded by another rank's lock although its rank holds one too | Removed. `group_own_lock` and `group_own_lock_late` still show this for the blocking call |
| † `guest_part write`, `unlock_part lost`, `lost all`, `orphan` | The same, where the writer unlocked an unrelated lock | The writer takes no lock. The next holder's write must stay, as before, and `unlock_part` still requires the error |
| `late_change group_iwrite` | The mate is paused in its write | Its part is refused, so it pauses after the call. The check is the same |
| † `guarded_iwrite`, `rival_iwrites exclusive` | All succeed while only some ranks hold a lock | All hold one, or none does. `iwrite_unlock` requires the refusal, that it changes nothing, and that the blocking call then works |
| `iwrite_unlock` | A holder's part lands at its unlock | It has landed when the call returns |
| `unlock_behind_parked`, `atomic`, `paused` | An unlock passes a lock that another rank has parked | `unlock_beside_absent`, with the same three scenes and checks. None is parked. `atomic` was open, and holds |
| `beside_iwrites` | It waited until a turn had parked a lock | It tests once instead. The checks are the same |
| `unlock_naps` | An unlock that waits for the file polls often | Removed: an unlock never waits for a file |
| `queue_behind locked`, which was open | The first write waits behind a program's lock while the second ends | The first is refused after 3 s, within its call, and the second succeeds |
| † `tail_lock`, `program_locks tail ofd`, `lustre_tail_lock.sh` | A guarded write succeeds beside a lock to the end | It gives `MPI_ERR_FILE_IN_USE` and changes nothing. `tail_lock` adds a resize, a deletion and a read |
| † `late_change within_endless_*`, and those scenes of `lustre_late_change.sh` | Such writes are ordered | The same scenes with a lock on a range. `within_endless_lockf`, `_let_go` and `_unmarked_moved_elsewhere` then had twins, and are removed. `served_write next` has the lock to the end |
| The end of `lustre_late_change.sh` | A refusal where no substitute lock could be made | Removed: `lustre_tail_lock.sh` now requires the refusal everywhere |
| † `moved_folder_gone.sh`, `paused` | A write beside a lock to the end is found after a move | The lock is on a range |
| `kept_lock_unmarked.sh` | | Renamed `kept_lock_lifted.sh`. It no longer turns off attributes, which nothing uses |
| † `the_programs_own_file_lock_keeps_no_holder_waiting` in `tests/files/locks.cpp` | A lock to the end | A lock on the first MiB |

`unlock_part resting`, `starved_iwrite` and `late_part written lost` were open, and hold unchanged.
