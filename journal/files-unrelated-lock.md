# A nonblocking write under an unrelated lock

[The simpler rule](files-one-simpler-rule.md) had a holder write its part of a nonblocking collective write within the call. If its lock had nothing to do with the file, and another rank's did, a write was lost. That happened in two ways:

- The other rank had lost its lock, and the part replaced the next holder's bytes. Three cases showed that, and had held in 0.5.0.
- The other rank did not have its lock *yet*, and the part landed inside the last holder's turn. This needs no fault at all. It was found by reasoning after the first fix had passed its tests, and is now `early_part.c`.

| Option | Verdict |
|---|---|
| Refuse every holder's part in a group of several | It stops every program that keeps `MPI_Win_lock_all` and writes this way |
| Wait for the other ranks in the call | Ranks that take one lock in turn would deadlock |
| Compare the ranks' locks afterwards, and give an error | The bytes have landed by then, and a lock for each rank is legal |
| Write in the call, but first confirm the others' locks | Built first. It ends the three cases, and not the second way |
| Go back to the turns of 0.5.0 | They keep a file lock between two MPI calls, which was the cause of four hangs |
| **Write once all have called, or at the unlock, and confirm all locks within that one MPI call** | Chosen. No program with a lock at each writing rank is refused, and the hangs stay gone |

The canvass of engines comes back for this, without the marks. One of the four hangs was an unlock that waited for a rank which had lost a lock, unlocked it and left the library. Such a rank now tells its engine that it has no lock, and takes that back at its next one. Only a failed unlock leads there, so a lock costs one test of a flag more.

**What failed.** The first form waited for the answers inside the collective's routine, and hung at once. Without threads, routines run while input is being handled, and that is not reentrant. The wait now happens just afterwards, in `poll` or `wait`. Other nonblocking collectives rest meanwhile, or 256 writes would nest 256 deep. The wait is bounded, and the bound doubles, since a rank that must be asked may be outside the library.

**Costs.** Each holder's part asks every machine of its family one question. That was not timed at scale.

A rank with bytes and no lock is still refused. It could take the same path, but a holder that unlocks a lost lock before the others have written would then have to keep refusing them.

## The other open cases

None has this cause, and none is ended. `late_change localflock` and `plain_write` have no file lock that orders them. `cut_target` is a shared lock whose passing nobody has heard of. `left_pointer` and `kept_lock_crowded` lose no write.

## Tests that this outdates

| Test | It required | Now |
|---|---|---|
| `iwrite_unlock` | A holder's part has landed when the call returns, and stays after a refusal | It has not landed before the others have called, as in 0.5.0, and a refusal writes no part |
| `queue_behind locked` | The first write is refused within its call | As in 0.5.0, where it was open: the second ends meanwhile, and both succeed |
