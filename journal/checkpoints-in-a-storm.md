# Checkpoints while a machine is lost every minute

**Problem.** In the storm an eighth of the groups lose a rank at a time, and the others must not notice. Two things reached them all the same.
`MPIX_Win_icheckpoint` captured only on the registrar's order, so a silent registrar or successor stopped the group's computing until it was expelled. And machines that joined came last in every line, so after 18 hours the oldest would have served every name.
`docs/checkpoints.md` has the result. No alternative below was built.

## Capturing first

A store now captures as soon as its rank calls, sharing unchanged extents with its last copy, and joins the call afterwards. The registrar's order then adopts those blocks as the draft.

The old way also put the save ahead of every later call on the name. A rank now keeps that order for its own calls, by waiting for the store's result, which needs no other rank.
Another group's restore can overtake a save whose request has not completed. Waiting a moment for the registrar would have hidden that on most days, which is worse than a plain rule.

## Handing a name over

| Option | Why not, or why |
|---|---|
| Let only a lost machine's names move, to any living machine | It needs no handover, but a machine that is never lost collects every name in the end |
| Start every name afresh at each join | Its cost follows the job, and not those who take part |
| The new registrar asks the old one | For a name that it does not know it must ask for ever, and the chain ends at the oldest machine |
| **Make the newcomer a successor, and let it take over as if the old one had been expelled** | Chosen. Terms already keep an expelled registrar out while it runs on |

The newcomer may take over only when it is sure to have every list that concerns it, since no list means no checkpoint. News rounds give that for nothing: a machine joins one only when its lists have reached their holders.
Four rounds with no machine coming or going establish it. That took 1.5 to 6.2 simulated seconds with 3, 8 and 128 machines. Until then it stays last in line, as before. A job that never has four such rounds only stays uneven.

A term is now two numbers: the last machine that was established ahead of the registrar, and the failures ahead of it. With failures alone, a name that passed to a newcomer and back would look unchanged to a store that had missed both steps.

A list's holders could only grow in number, which would have made all of a grown job hold every old list. A registrar now clears those that it no longer needs, after the others have confirmed and before it acts again. Holders that it cannot know of report to each new registrar.
An old list could still be served if one such report is under way while the new registrar commits a save, and it and all its successors fail before the old copies are freed.

## Costs

`checkpoint_turnover_test.cpp` has four names of two segments for each machine, and counts records:

| | 24 machines | 96 |
|---|--:|--:|
| A save; a restore; a drop | 34; 28; 20 | 34; 28; 20 |
| A loss | 403 | 404 |
| A join | 164 | 190 |

**A restore still polls a majority,** which that table leaves out. [The reason](checkpoints-in-a-changing-job.md#silent-machines-and-what-grows) stands: its ranks, lists and copies can all be expelled together with their clocks stopped.
The poll waits for no silent minority and wakes no rank. By arithmetic the storm's ten restores a second cost each machine at most 20 datagrams a second, beside 25 heartbeats.

## What went wrong

- I kept the whole fixed order of the first machines. Losses along it then gave one machine the names of all before it. Only the first three are fixed now, which bounds that at three shares.
- A drop that changed registrars could return before its copies were freed, and a holder's late report then made the name look lost. That had been possible after a failure too. Successors now remember a dropped list's holders.
