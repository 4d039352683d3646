# Starting a world in a real engine

**Problem.** The [directory](directory.md) could grow, but only in the simulator. A real engine had one mailbox, heap and gate seat for each first rank, and started its processes once.
`docs/worlds.md` has the result and its figures. Alternatives without numbers below were not built.

## Choices

**The answer comes when the slots are granted.** Waiting for `MPI_Init` in the engine would need another round of news. The new ranks must greet their callers anyway, so the library waits, and a
program that cannot start is just a failed rank. The engine adds two local rules for ranks that never reach the library: one that ends before `MPI_Init` calls its world off, and so does one whose asker has failed.

**A wish lists more slots than it needs.** When a machine of 128 ranks dies, 128 askers want the same spare machine.

| Option | Trouble |
|---|---|
| Each names the first free slot | One winner in each view |
| Each names a random slot | The last few collide again and again, and a world of several ranks is scattered |
| The amendment chooses | Machines hear of deaths at different times, so they disagree on what is free |
| One machine hands out slots | Another role that must fail over |
| The asker lists candidates, and the amendment takes the first that are left (chosen) | Each spare run costs 12 bytes of the ballot |

**Votes on a start go to the proposer.** Merged by heartbeats alone, one view took a mean of 82, 147 and 345 ms at 32, 128 and 1,000 machines. A ballot holds 12 to 20 starts, so 128 need about eight views,
which would have missed the target of a second. The price is one datagram from each machine to the proposer in each phase. Lost ones still arrive by gossip. Other ballots are as before.

**A mailbox for each rank, not each slot.** A neighbour that has computed for an hour may not know of a death. It would write to the dead rank's ring, and it may still have to read the dead rank's send pool.
The arena is sparse, so new offsets cost nothing, except under `ulimit -f`, where respawns end with `MPI_ERR_SPAWN` once the shared heap is used up. A freed mailbox reads as zeros. So `closed` became `is_open`, and a sender must
accept a count of taken messages that has gone backwards. A receiver gives a ring to the next sender when it meets a later rank of the same slot, which also covers ranks that finalized.

**Workers and links for the planned slots only.** A hostfile with `slots=128` and `-n 2` would otherwise have got 128 workers, and both ranks on one link. `--spare-machines` says that all slots are meant to be used.

**The status.** Counting later ranks' deaths in the first world's judge cannot work, since a world may be called off after one of them. So each world keeps its agreed verdict, which says whether a loss was its only fault.
Handlers, survivors and "noticed" flow to the first world, which excuses such losses at the job's end.

## What went wrong

- **1,000 deaths cost an engine 42 MB, and 60 only 0.4 MB.** Every server made an entry for every death, and dead ranks' servers stayed in service, so the cost was quadratic.
  We first meant to delete those servers, but one may still be the arbiter of a window's intents. It now leaves service while it is idle, and a record brings it back.
- **A killed wrapper script left a child behind,** which failed the job 30 s after its end. It had forked between the listing of its children and its death. The family is now stopped first.
- **A host that a scheduler was ending got the successors of its own ranks,** since it had become the emptiest. Marking it as draining would also have moved checkpoints
  at every `scancel`, so it has news of its own.
- **First ranks had the wrong `$TIDELOCK_JOB_ID`.** It was worked out before the ports were known. Comparing a new rank's environment with the old one's showed it.
- **A lasting rank kept a mapping for each dead neighbour** whose window it had written. It now keeps one for each slot.

## Trials

All ran once, on three cores of a busy host. Times run from the order to respawn, a second after a machine's crash, until every new rank had left `MPI_Init`.

| Job | Time |
|---|--:|
| 3 machines of 4 ranks, one group | 0.02 s |
| 32 machines of 4, 16 groups | 0.06 s |
| 3 machines of 128, 128 groups | 0.48 s |
| 2 machines of 128, one group | 0.64 s |

The ensemble, on 16 ranks, gave its fault-free answer through 232 kills at random in 33 s, and while about 30 machines in turn were added and crashed.

## What is left

- An engine still grows by a few kilobytes for each world: its two amendments, held by the gossip and by the links' log, and the idle server.
- A world whose slots and commands do not fit one datagram (56 KB, or about 4,000 scattered slots) is refused.
- A host that has had `SIGTERM` can still be given new ranks until the news of that has spread.
- A program that was started without `mpiexec` has one slot, and cannot spawn.
