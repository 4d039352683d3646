# Making a job's age cost nothing

**Problem.** An 18-hour storm starts 138,000 attempts with 2.2 million ranks, on 1,080 new machines. The [directory](directory.md) only grew, every amendment was kept, and a new machine replayed them all.
`docs/worlds.md` has the result. **Attempts of teams now cost next to nothing that lasts. Lost machines still do, and so do respawns and members of an ensemble.**
Alternatives without numbers were not built.

## What grew

`bench/age.py` replaces machines and kills teams as fast as the job takes that. We also recorded the call stack of each live block at two ages, and took the difference.

| What was kept | Bytes | At the storm's end, by arithmetic |
|---|--:|--:|
| The table of ranks in shared memory, with the copies that it had outgrown | 48 to 96 a rank | 105 to 210 MB an engine |
| Five tables by rank in the engine | 26 to 52 a rank | 57 to 115 MB |
| Amendments, the world's entry and its token | 300 or more an attempt | 40 MB or more, and as much in each welcome |
| Each rank's own tables by rank | 3 bits for each earlier rank | 0.8 MB a rank |
| The count of a window's local members, which only a withdrawal lowered | 64 for each attempt with ranks here | |
| The buffer in which a machine's ranks meet for collectives | Up to 256 KiB for each killed rank | More than all the rest |

The last was not in the heap, and we nearly missed it. The benchmark showed only a few pages of it, since a communicator gets that buffer after some calls, and its teams make those only in the rest before a row.
With larger sums, 15 killed attempts of four ranks left 10 MB. Only ranks freed the buffer, and a killed team has none left. Putting it in a rank's own heap would free it at that rank's death, under a survivor that could then save a sum of zeros. So it lies at that heap's end, which goes with the attempt.

## Erasing ranks while threads read them

| Option | Trouble |
|---|---|
| Use numbers again | A report, a stamp in a queue or a late record would name a living rank |
| Drop all below the oldest running rank | One team that is never struck keeps everything |
| A tree of chunks, freed once every thread has begun a new turn | Another load on every record's path, and the ranks read their table with no turns |
| Make zero mean "erased", and give whole pages back to the kernel (chosen) | Addresses and page tables still grow, and a kept rank holds a page of each table |

A reader that races with an erasure sees the old entry or zeros, and both are safe. So the table of fences now says who *may* act, and a machine's number is stored plus one. Which pages go is decided by the gaps, never by their contents, since a live rank's entry may be zero too.

Each machine erases when it likes. That is safe only because no amendment's effect depends on it. The set of used tokens did, so a team's attempt now counts as started if a later one has, and the latest always stays.

The last 4,096 superseded ranks stay too. The protocol does not need them, and the simulator mostly keeps none. But a queue finds a taker's team through its rank, and a task whose taker is erased goes to any team.

Failures were numbered over the whole job, in a list that lay in the same table. A new rank walked all of it. They are now numbered for each family.

## The welcome

| Option | Trouble |
|---|---|
| Each part writes and reads its own state | The directory, slots, scheduler, queues, mirrors and recorder each get a second way to reach their state |
| Keep the changes that still matter, and make them again (chosen) | The rule for "matters" must follow what each part derives |

That rule has two subtle cases. An attempt stays while it counts for `--max-restarts`. And a mirrored window needs the placements on both sides of its last change of host, since its reign is derived from them.

Members that lag need no snapshot. An amendment goes after four [news rounds](news.md), and a round waits for every member. A welcome has the amendments that are left, since the new machine may soon be the last to have them.
A sponsor that has been expelled gives no welcome: it accepts the view that removes it across a gap, so its view and its directory may disagree.

## Measured

All runs had 8 teams of 8 on four stand-ins, with a queue, saves and a checkpoint folder. They shared four cores with tests, on a host whose load was 90 to 180, so trust the memory and not the times. Each ran once.
The old engine has been in the job from its start, and the new one has just joined. Memory is in KiB. The full storm's 2.2 million ranks would take hours here, and were not run.

**Many attempts** (`--losses 8 --kills 40`), before and after, side by side:

| Ranks so far | New engine | | Old engine | | Shared | |
|--:|--:|--:|--:|--:|--:|--:|
| 5,312 | 2,608 | 2,440 | 3,908 | 3,716 | 1,580 | 1,368 |
| 10,560 | 3,152 | 2,612 | 4,860 | 4,068 | 2,140 | 1,368 |
| 15,808 | 3,720 | 2,576 | 5,368 | 4,184 | 2,960 | 1,368 |
| 21,056 | 5,160 | 2,592 | 6,432 | 4,328 | 3,268 | 1,368 |

The old engine still creeps. A heap profile from 6,000 to 12,000 ranks had only blocks for lost machines, and the tables' untouched addresses.

**Many machines** (`--losses 1080`), after, but before the buffers of collectives were freed:

| Machines lost | Ranks so far | Restart, ms | Join, ms | `mpiexec` | New engine | Old engine | Shared | A rank |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 135 | 8,704 | 330 | 99 | 1,284 | 2,336 | 5,420 | 1,432 | 412 |
| 405 | 25,984 | 175 | 159 | 3,120 | 3,320 | 7,552 | 1,688 | 412 |
| 810 | 51,904 | 227 | 272 | 5,848 | 4,928 | 10,688 | 2,104 | 416 |
| 1,080 | 69,184 | 370 | 453 | 7,872 | 6,356 | 13,144 | 2,360 | 412 |

A second run had the same private memory within a tenth, and 1.0 s for both times in its last row, when the host was busiest. Its shared memory still grew from 1,500 to 1,916, in the inboxes of new ranks, which were told of every lost machine. An attempt is now told only of its own, which we have not measured.
At the release, `mpiexec` had 123 MB after 1,080 losses.

In the simulator, 1,150 seeds of `team-joins` erased 177,000 worlds and 1,500 seeds of `joins` passed, with no failure.

## What still grows

- **A lost machine** keeps its number, name and a bit in each set. An old engine has about 4.5 KB of live blocks for it, of which 2.7 are the shells of its links and connections, and `mpiexec` has 2 KB. They were about 8 and 13 KB, and the second was quadratic, since each gone agent's channel kept its largest input.
  Resident memory is more, probably because those blocks pin pages among the freed copies of the plan. Trimming the heap after a join gained nothing.
- **A join** passes the list of all machines as JSON several times, which a profile shows as most of its growth. A new engine also goes through all kept ranks twice for each lost machine, which by arithmetic takes 0.3 s at full size.
  To forget machines, the plan, the tool's account of the job and the checkpoints' layout would all have to stop indexing by number.
- **Respawned ranks** are never erased, since any survivor may hold a communicator that names one. Their amendments go, but the chronicle's entry is nearly as large. Erasing them needs each rank to say which ranks it still names.
- **Members of an ensemble** stay, since whichever machine leads must be able to write every member's history to the folder.

## Three things found on the way

**A test of an engine's memory failed by chance,** with 2,064 KiB against a bound of 1,260. Live blocks were under 500 KiB, so it was a peak. The time accounts kept each ended world's figures as JSON until their next record, 2 s later, and copied them twice. So the peak followed the rate of deaths, and each death put off the trimming of the heap.
Four runs gave 1,270 to 1,820 KiB before, and 780 to 860 once those figures left in batches of 16.

**Retiring needed every machine to answer,** so that the others would keep a majority. The proposer now checks just that. It also needed equal digests of news, and so rounds, which a silent machine holds up. It is enough that one other machine has its whole log.
A retired machine whose neighbours had all retired after it found nobody to answer, and stayed for `--expel-after`. It now asks strangers too, and stayed at most 0.09 s in 40 seeds of `exodus`.

**`simulator joins --mirrors --seed 6332` notices a silence late** because of the allowance for [full paths](../docs/internals/links.md#full-paths). One of the observer's links had stalled behind a one-way cut, and then carried its backlog of 37 KB at once. That counts as a full path for 4 s and is remembered for 8, in which each stamp gets 0.6 s more.
The checker does not know of that allowance. With `--saves` as well, 2 of 250 seeds failed that check, and both had a full path. We changed neither the rule nor the checker.
