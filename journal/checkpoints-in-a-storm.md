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
That alone let an old list be served, so lists now [spread and are cleared in order](checks/saves-in-a-storm.md).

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

## Fresh pages

On two-core virtual machines with 128 ranks of 3 MB, a save took 2 to 3 s of the whole machine. Each store had kept whole extents for its own next capture, but not the tails, the second copies, or the blocks of a replaced name.
One pool for the machine now takes back every block, wherever it is released. `mpiexec -n 256 --machines 2 background_saves` gave these for saves 3 to 7, in one run each on three cores:

| For each save | Before | After |
|---|--:|--:|
| An engine's page faults | 65,000 to 75,000 | 49 to 1,445 |
| Its processor time, s | 0.77 to 2.54 | 0.46 to 0.68 |
| Until all have captured, ms | 104 to 1,020 | 48 to 66 |

The price is memory: up to four times the segments between saves, where it was three. The peak is the same, and groups that save at different times share the spare blocks. A drop must free its memory, so a program that drops names still pays for fresh pages.

A restore into a new window also paid one fault for each page of the engine's mapping. These are the best of five for 64 ranks of 3 MiB, in two runs:

| ms | A window that nobody has touched | That its rank has written | Restored before |
|---|--:|--:|--:|
| Plain stores | 101, 102 | 57, 57 | 17, 20 |
| `MADV_POPULATE_WRITE` | 110, 109 | 48, 59 | 37, 36 |
| `MADV_POPULATE_READ` | 72, 103 | 21, 34 | 28, 46 |
| `pwrite` | 84, 104 | 32, 46 | 42, 59 |
| **A load from each end of a piece first** | 115, 112 | 30, 28 | 19, 19 |

## Turns to send

Every store had its own credit, so 128 of them put 32 MiB on one link. After a loss all repairs ran together and ended together, and each restore waited for its name's.
A machine's `SendQueue` now lets 16 send at a time. A restore ends a repair that has had to queue, which then starts again. Only one may do so, or a stream of restores would leave the name with one copy for good.
A repair that never queued is still finished first, since the restore would only compete with it.

With 16 ranks of 64 MiB on four machines that shared 1 Gbit/s, another rank's longest epoch took 0.21 s during the saves, and 0.31 s during the repair after a crash. That is one run.

## Restoring from disk

It still misses the aim of 0.8, at 0.45 to 0.60 of plain reads in four runs. This disk reads at 3 to 5 GB/s, so three cores are the limit. In a profile the reading had 1,200 samples, clearing fresh blocks 1,100, the checksum 600, and copying up to 1,600.
No window may change before every byte is checked, so only reading the files twice would spare the fresh blocks. That would be worse on any real file system that cannot cache them.

## Other aims

All ran on three cores of a busy host.

| Aim | Found |
|---|---|
| A save of 64 MiB pauses for at most twice a plain copy | 0.7, 1.3 and 1.2 times, as medians of 11. As medians of three that include the first save, 1.2 and 2.9 |
| From `SIGTERM` to a saved exit, at most 2 s more than the writing | **Missed narrowly:** 2.1 s more in two runs, of which 1.3 was the program's own save. That is with 256 ranks of 8 MiB, half the aim's size |
| Every process killed at a random moment, 50 times | All 100 restores had the right bytes, and none went back past a sync |
