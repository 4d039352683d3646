# Trials of checkpoints in a storm

These trials cover [handing names over, capturing first, spare blocks and turns to send](../checkpoints-in-a-storm.md). They ran on a heavily loaded host.

## A restore gave an older checkpoint

A store far down a name's line had a list that the next registrar did not know of. It was silent while that registrar saved. The registrar and its two successors then failed, and the store served its old list, from a copy that a second silent machine had kept.
`NeverServesAListThatALaterRegistrarHasReplaced` stages that with real stores in the unit tests' model. It was not staged on processes.

| The first registrar failed | Stale restores in 300 seeds |
|---|--:|
| While drains took the list further down | 6 |
| While it took the list back, after those drains were undone | 8 |
| During the name's first commit | 12 |
| After a drop whose caller had died (counted with the first fix below in place) | 16 |

All are now 0. The rule is that **every living store ahead of one that has a list knows of it**.
A store gets its first list only after all those ahead have confirmed theirs. Lists are cleared in the opposite order, and a replica says how far lists may reach until they are.
My first fix ordered only the spreading. A blank list then made the nearer stores forget the further ones, which is the table's last row.

| Option, not built | Why not |
|---|---|
| A store distrusts its list if three holders ahead of it have gone | Machines that drain together would lose a sound checkpoint |
| Holders of copies refuse a registrar beyond the reach of their last order | A holder that the later registrar never reached knows nothing |
| A save returns only once the old copies are freed | It would wait for a silent second copy |

The count of records for a save or a restore is the same, and later saves still reach all successors at once. A first save, a takeover and a restore of an unknown name take one round trip for each successor.
A silent successor now keeps the list from new ones behind it, until it returns or is expelled. If all the other holders go in that time, the checkpoint is reported as lost.

## Also found and fixed

- **A captured save landed after its own rank's drop.** A thread in `MPI_Win_free` took the save off the rank's list before waiting for it, so another thread's drop did not wait. The case passed before saves were captured first.
- **A restore from disk gave `MPI_ERR_NO_MEM` under `ulimit -v` while spare blocks were kept.** It did not use the pool. It failed before there was a pool too, when each store kept its own blocks.

## What held

| Trial | Count |
|---|---|
| A save is captured while its store is cut off. It is revoked or loses a rank, and the mended group or another restores, saves or drops. Half have a join too | 600 seeds |
| Twelve names are captured while a machine is frozen, end in those two ways, and are saved by another group | 20 jobs |
| Saves of changing sizes, mostly zeros, into blocks that were full | 10 jobs of 12 saves by 4 ranks |
| 80 queued repairs meet a join, and a crash, silence or expulsion | 9 seeds |
| `ServesRivalsInSomeOrderWhileNamesMove`, after the fix | 20,000 seeds |

A save that has ended cannot land later, because the registrar needs an answer from every member's store before it copies anything.
That no stale tail of a block reaches a file was not tried. A reader checks each extent's length and checksum.

## Changed tests

| Test | Judgement |
|---|---|
| `checkpoint_in_the_background_needs_no_further_call` | Rightly changed. No promise orders another group's call after a request that has not completed. The savers still make no call, the step and every byte are still checked, and any other error leaves a step of 0, which fails |
| `KnowsWhichLossesCanTakeAWholeList` | As strict. It takes the holders from the function that the registrar uses, and has the same three assertions. It has no machine that joined, as before |
| `checkpoint_story.hpp`, `checkpoint_world.cpp` | They gained joins, and groups may include the new ranks |
