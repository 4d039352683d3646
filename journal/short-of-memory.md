# Saving where memory is short

**The problem.** Four ranks of 256 MiB of noise, all of one team, on a machine of 4 GiB. The arrays and two copies take 3 GiB, and a second save wanted 2 more. Turns did not help, since a team does not wait for itself. Every save after the first failed.

## The options

The figures are a machine's peak over its state. *T* is the number of teams.

| Option | Peak | Verdict |
|---|--:|---|
| The ranks wait, and their arrays stand in for the new first copy until the commit | 4, or 3 + 1/*T* if second copies can go anywhere | After the commit there is a moment with one copy. If the partner is a machine of the same team, its loss also kills the ranks, and so one fault takes a confirmed save |
| Drop old copies machine by machine, once the new save covers that machine's loss | Just over 3 | Some losses would go back to the old save and others forward to the new, by way of living ranks' arrays. The census could prove neither |
| Parity in place of the second copy | 2.7 to 3.7 | It replaces all of the placement, the repairs and the census |
| Spill to the local disk | 3 | Many nodes have none, and the workers would wait for it |
| **Put each new copy wherever the job has room** | 3 + 2/*T* | A commit still has two whole copies in engines, so no proof changes |

With two copies and an atomic commit, a job that is one team on two machines cannot go under 4. Just before the commit each machine must hold the other's old and new bytes, its own old ones, and its arrays. The design that was built needs 5 there.

## What else it took

- **Claims.** Trying until memory ran out made all of a machine's drafts fail together, each half done. A draft now claims its size first. A projection from the first pieces was rejected on paper: a model whose first array changes and whose others do not would be refused where it fits. The estimate takes pieces from all over the segment, and subtracts two standard errors, so it is exact for noise and lenient for anything uneven.
- **Turns across machines.** No machine sees all the saves that compete. Waiting for room can deadlock, since each save holds some. So a refused save gives all back and waits for a random time. A refusal says whether another name had a draft there; if none had, the save would not fit alone, and fails as before.
- **Room for ranks.** A spare machine is the emptiest, so it would fill with copies, and the kernel would then kill the ranks that came to it.
- **A repair that is refused tries the next machine at once.** It used to wait a second for each, which was harmless while few machines were full.

**A wrong guess.** At first only a receiver's refusal counted as a sign of rivals. In 1 of 21 simulated seeds a member passed its window on because of a rival, the others were full for good, and the save failed though it would have fitted a moment later. Reading then showed two more such moments. An old copy that is about to be freed now counts as a rival, and a save fails only if it finds none twice in a row.

## Figures

`saving_teams` with 256 MiB of noise a rank, six teams of four ranks that each fill a machine, and two spares. The machines were stand-ins on four busy cores, and `ulimit -d` held each engine to 2.6 GiB. One run made 27 saves with none put off, lost a machine, and restored the right bytes after 2.0 s. **The peak was 3.52** on every machine. A save paused its team for about 0.7 s where its captures fitted, and otherwise for 2 to 6 s.

With memory to spare, peaks are as before: 5.06 for noise, and 3.1 to 3.7 for ocean fields, since drafts are then made at once and their memory is kept.

## What stands in the way

[A later entry](small-machines.md) ran this on real machines, where the room for ranks proved too small, and took the waits out of offered saves.

- A job that is one group needs five times its state in all, and two teams need four.
- The rule that leaves room for ranks has only a unit test. `ulimit -d` does not count the ranks against their engine, so no run has met it.
- Ranks wait for both copies, though they could go on once the first is whole. The save could then not start again if that holder were lost.
- Nothing moves a settled copy to make room. If all free memory is on one machine, a save fails.
- While many teams take turns, `tidelock save` and the save at `SIGTERM` take as long as all the turns do, which may outlast the grace.
