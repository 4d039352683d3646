# Three file changes that a passed lock does not order

**Open.** All were found by models that read the code, and each has a case that is expected to fail. [The rule](file-one-rule.md) is that a change is made inside a kernel lock that every later holder meets, after a confirmation inside that lock.

## Locks that keep to one machine

Under Lustre's `localflock`, the next holder on another machine meets no lock. `files/late_change-localflock-localflock_again` shows the late write landing last.

**Tried.** A change under a confirmed lock was refused where the open had found such locks, as atomic mode is. A program with no fault that takes a window's lock around its writes then lost all of them. That is the usual way to do without shared pointers there.
And the case still failed, since a rank that opens the file alone cannot compare its locks with another machine's. That was undone.

| Other way, on paper | Why not |
|---|---|
| A hidden file that is made with `O_EXCL` as the lock | It puts all writers under `MPI_Win_lock_all` in one queue at the metadata server, and outlives a killed rank |
| Every change leaves [a mark at its own engine](moved_folder_gone.md), and every access asks all engines | Any silent machine would stop all guarded calls |
| The same, but ask only once a target says that it has taken a lock from a live rank | The likeliest fix. It needs the mount's options to know where it applies, a place to ask under `MPI_Win_lock_all`, and a way to tell the other ranks of a collective call |

## A plain write

`files/late_change-plain_write-plain_write_again`. The holder is paused just before the system call, and has told Tidelock nothing. It is in the same state as a holder that is paused and will write nothing, whose lock must pass on within 5 s.
Only killing every holder that loses a lock would stop the write, and the manual promises that it wakes and is told. So no fix exists within the promises.

## A shared lock whose target passed it on and then died unheard

`files/cut_target`. The target's machine is cut off, takes the lock for a rank of its own, which writes, and then crashes. Every survivor receives exactly what it would if the machine had lost power at the cut.
In that run the holder must be able to save its work (`saved_after_loss`), so no runtime can refuse the write in one run and allow it in the other.

**Tried.** That proof covers only the old holder. The next one can be refused in its place, as [it is under `MPI_Win_lock_all`](cut_lock_all.md). In [the patch](../paths/disputed-sharers.patch), the target's engine noted each shared lock that it took from a silent machine, and an exclusive holder there was refused while that engine heard no majority.
In `cut_target` the next holder then wrote nothing, so nothing was overwritten. But with one of two machines lost to silence during a plain shared read, the survivor could no longer save its window under its own lock.
That takes one fault, where this bug takes a cut, a crash and a write under a shared lock. So it was undone. It would also have left the case of a target with a majority that crashes before its gossip has left.
