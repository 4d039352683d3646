# A dead rank's put landed after an epoch whose rank heard of the death inside it

**Found by** a model, in [the trials of leases](../checks/leases.md).

**How it showed.** A rank held a shared lock, read in a file that a far rank had died, wrote a value and unlocked. The dead rank's delayed put then replaced it. A put that waited behind an exclusive holder could do the same.

**Cause.** The target [asked for an echo](../asking-the-origin.md) from after the other epoch's arrival. That says nothing of what its rank has learned since.

**Fix.** When an epoch lets go of its lock, the target notes the date of its last access, and a write from another source needs an echo from after that.
For a far epoch this is the arrival of its last operation, and for a local one its unlock. The engine now looks at the known seats whenever it shuts a gate, since the record that tells of such an unlock may come after the put.

| Option | Verdict |
|---|---|
| Date every epoch by the moment at which the engine unlocks it | A round trip between all turns of a hot lock, even of epochs that arrived whole |
| Count each access at once | A holder that polls for a far write would keep that write out for ever |
| **Count the last access once the lock is released** | Chosen. Each holder releases once, and no lock is granted while a write waits, so the questions end |

**Cost.** A queued write waits one more round trip if the holder before it acted after the early answer. Epochs that arrive whole keep their date.
The engine reads its clock once more for each later delivery to an epoch.
With 8 ranks on two machines and eight cores of a busy host, `halo-queue` went from 837 to 875 thousand operations a second, `queue-atomic` from 211 to 202, and `queue-get-put` from 89 to 85.
Each is the mean of three runs of 1 s with an error handler, taken in turn, and the ranges overlap.

**What stayed.** The put could still land while the shared holder's epoch was open, even after its flush. Both ranks then write the same bytes under shared locks that overlap. We reasoned as follows.
An echo from after the put's arrival would not be enough, since the origin may die while that echo is on its way. The target would have to ask about every far write beside another source's holder, and hold back all other holders' accesses until the answer, in gates too.
That is every write of a program under `MPI_Win_lock_all`, and one silent machine would stop all holders. We had overlooked that [only writes that conflict need the question](told-in-epoch.md).

**Tests.** `epochs/other_link.sh` with `death messages shared met`, and `ServerTest.AWriteFollowsAnEpochOnlyIfItWasWantedAfterItsLastAccess`.
