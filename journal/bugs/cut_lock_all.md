# A file change under MPI_Win_lock_all followed an exclusive holder's across a cut

Found by a model that read the code, for a cut into halves. The test then showed it for an exclusive holder in a minority too, which the manual had not listed.

**How it showed.** Rank 0 keeps `MPI_Win_lock_all`, and has used rank 1. That one is cut off, takes its own lock, and writes a record. Rank 0 then writes over it. Both calls succeed.

**Cause.** Rank 0 is refused only if most machines are silent to it. Rank 1 goes ahead of it whether or not it has a majority, and its target confirms its lock.

Neither side can tell the cut from the other's loss of power. So one of them must be refused, even when the other is dead.

| Option | Why not, or why |
|---|---|
| Refuse under `MPI_Win_lock_all` once half are silent | Programs keep that lock for a whole run. On two machines, any silence would lose their unchecked writes, [as it once did](file-fence-too-wide.md). It also misses the minority |
| Let the half with the first machine win | The same, on the other half |
| **Refuse the exclusive lock that went ahead with no majority** | Chosen. Only a window that sees both kinds of epoch can meet it |

**Fix.** An arbiter that has overtaken a silent member for the exclusive intent says so in its grants. A keeper that gets such a grant with no majority, or goes ahead with none, marks the intent as disputed.
A change under a disputed intent asks the rank's own engine, and is refused until that hears a majority again.

**Cost.** One more load for each window in a confirmation, and a byte for each in the mailbox. A survivor of the silence of half the machines, in a program that uses both kinds of epoch, must unlock before it saves. A crash that is noticed as one refuses nothing.

**Tests.** `files/cut_lock_all`, on two hosts and on three.
