# Checking histories without a shared clock

**Problem.** The checker must judge records from hosts whose clocks differ by tens of milliseconds, while an epoch takes microseconds. The
interesting epochs are those that fail, and they learn nothing: their reads are void, or their rank is dead.

| Option | Why not, or why |
|---|---|
| Have the engine log what it applies | Checks the engine against its own account, needs a switch in the product, and misses the path that bypasses the engine |
| Search for a linearization from call times | With the clock error, hundreds of epochs at a hot target overlap. Each failed epoch also forks the search once for every prefix of a 2 MB accumulate |
| Draw a plain ticket in each epoch | Orders the successes, but a gap says only how many failures were applied, not which |
| **Each batch adds `random << 24 \| 1` to one cell, and writes one byte at an offset that names it** | Chosen |

I built only the last. The low bits of the ticket count batches and the high bits sum their marks, so a gap is explained by a small subset sum over the
failed batches that the contract still allows to land. No explanation means that something landed late or twice. The named byte makes a report say which batch it
describes, and so the report's ranges become the claim of what was applied. Replaying that claim and comparing later reads tests exactness in both directions.
A 2 MB region counts as one cell, because a weighted sum of it changes by a closed form for any prefix of an accumulate.

**What it assumes.** If any of a batch was applied, its first operation was. MPI does not promise that, though Tidelock's streams do. Every epoch also contains
an atomic and a read, so epochs of puts alone are left to the random-instruction scenario. It does not judge the order of grants.

**Aiming.** Ranks mostly wait or sleep, so the injector watches the tails of the records and strikes a rank that has just begun a batch. Even so a
one-minute history has only 7 to 9 batches in reports. That is why the split element is the planted defect that takes longest to catch.

**What it found.** An expelled rank got `MPIX_ERR_PROC_FAILED` for a live target, which `MPIX_Win_get_failed` did not list. It now gets `MPIX_ERR_UNREACHABLE`.

**Its own mistakes.** Six of the first 36 histories failed, and each time the checker was wrong:

- Two: I took a count under `MPI_Win_lock_all` to be made under the lock. The target is locked only at first use, so a repair can come between.
- Three: the injector noted the time of waking after it sent the signal, and the rank returned first.
- One: I demanded a report whenever an epoch ended in `MPIX_ERR_LOCK_LOST`. A machine froze just after its unlock was applied, and was expelled. The contract has it
  told `MPIX_ERR_LOCK_LOST`, and it cannot know better.

A later failure was the injector's: it cut a host off for 5 s and froze it 20 ms after, for 4.4 s, and took the rightful expulsion for a defect. Silences less than a
second apart now count as one.

The unlock shows a line of the contract that cannot hold in full. The target applies an unlock, the acknowledgment is lost in a cut, and the origin abandons the epoch. The
target has already granted the lock to others, so there is nothing to reclaim and no report, even if the epoch was a long one. Only holding every lock until the
acknowledgment is itself acknowledged would change that, at a round trip for each epoch. The nearest safe rule is the one we keep: with no report, the last batch was applied whole or not at all.
A long epoch has since gained a late report ([unanswered-unlocks.md](unanswered-unlocks.md)).
