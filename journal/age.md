# Making a job's age cost nothing

**Problem.** An 18-hour storm starts 138,000 attempts with 2.2 million ranks, on 1,080 new machines. The [directory](directory.md) only grew, every amendment was kept, and a new machine replayed them all.
`docs/internals/worlds.md` has the result. **Attempts of teams now cost next to nothing that lasts. Lost machines still do, and so do respawns and members of an ensemble.**
The example [takes 18 hours' losses](#eighteen-hours-of-losses) with a calm run's answer, but "nothing may grow" is not met: an engine gains about 20 MB, and a join 0.2 to 0.5 s.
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

These runs had an earlier load, whose steps only slept. They had 8 teams of 8 on four stand-ins, with a queue, saves and a checkpoint folder. They shared four cores with tests, on a host whose load was 90 to 180, so trust the memory and not the times. Each ran once.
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

## Eighteen hours of losses

`bench/age.py` now strikes the example: 8 teams of 8 that each span four stand-ins, with a spare, a queue, a save every 0.2 s and a checkpoint folder. The next loss comes once every team has saved again. A killed machine has been replaced beforehand, and a silenced one comes back by itself.
After the last loss the job gets `SIGTERM`, and another finishes the members from the folder. Each run was made once. All but A shared six cores with each other, on a host whose load was 30 to 45.

| Run | Build | Crashes, silences | Stops on the way | Took | The answer |
|---|---|---|--:|--:|---|
| A | Before the fixes, alone on eight cores | 540, 540 | 0 | 52 min | The calm run's |
| B | Before | 540, 540 | 3 | 52 min | The calm run's, for 8,192 members |
| C | Before | One in eight silent | 0 | 21 min | None: `tidelock fault` failed after about 825 losses |
| D | After | 990, 90 | 0 | 23 min | The calm run's, for 4,096 members |
| E | After | 1,080, 0 | 0 | 15 min | The calm run's, for 1,500 members |

E was a script of its own, with four teams of four on six network namespaces. Each host had its own `mpiexec --self`, was killed at random, and came back under its old name with `--join`. A, B and D reported no checkpoint as lost, and no machine was expelled that had not been silenced. In E we checked only the joins and the answer.

Times are the median and the worst since the row above, in ms. A restart leaves out the silence. Memory is a process's own, in KiB.

| | Lost | Restart | Join | First save | `mpiexec` | Old engine | New engine | Shared | Folder: files, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A | 0 | | | 6, 23 | 312 | 12,344 | 3,876 | 9,412 | 11, 15 |
| | 135 | 73, 223 | 183, 244 | 7, 39 | 1,396 | 19,140 | 4,376 | 9,324 | 17, 16 |
| | 270 | 72, 108 | 219, 290 | 7, 44 | 1,856 | 21,204 | 4,140 | 9,788 | 22, 20 |
| | 540 | 74, 270 | 327, 412 | 8, 167 | 3,952 | 26,020 | 5,880 | 9,812 | 34, 43 |
| | 675 | 74, 844 | 379, 857 | 8, 374 | 5,040 | 26,940 | 6,988 | 9,836 | 48, 59 |
| | 810 | 74, 131 | 447, 609 | 9, 306 | 5,852 | 29,752 | 8,980 | 9,820 | 67, 88 |
| | 1,080 | 88, 189 | 658, 874 | 13, 332 | 6,232 | 34,164 | 10,092 | 9,692 | 109, 155 |
| B | 0 | | | 5, 11 | 408 | 11,964 | 4,004 | 11,108 | 11, 15 |
| | 270 | 150, 396 | 203, 364 | 8, 3,512 | 1,824 | 21,428 | 4,656 | 11,144 | 21, 17 |
| | 540 | 158, 419 | 202, 353 | 8, 136 | 2,208 | 23,376 | 4,892 | 11,528 | 30, 30 |
| | 810 | 156, 387 | 206, 465 | 8, 156 | 1,868 | 23,768 | 4,952 | 11,236 | 71, 87 |
| | 1,080 | 94, 248 | 195, 256 | 6, 87 | 2,220 | 22,876 | 4,960 | 11,836 | 77, 84 |
| D | 0 | | | 7, 25 | 428 | 14,180 | 4,356 | 13,632 | 11, 13 |
| | 270 | 108, 375 | 92, 279 | 7, 54 | 2,144 | 24,016 | 5,360 | 13,936 | 10, 12 |
| | 540 | 155, 398 | 204, 519 | 9, 144 | 3,396 | 27,052 | 6,136 | 13,916 | 12, 14 |
| | 810 | 130, 1,661 | 260, 740 | 9, 369 | 5,420 | 29,964 | 8,496 | 13,896 | 15, 21 |
| | 1,080 | 112, 347 | 334, 701 | 8, 287 | 7,280 | 33,716 | 9,140 | 13,912 | 12, 16 |

A had a row every 135 losses, so its times cover only that many. B was stopped after each row but the first, which took 0.6 to 0.7 s. Every team had saved again 0.5 to 0.6 s after the next launch.

- **Flat:** a rank's memory (760 to 772 KiB), shared memory, and the descriptors of `mpiexec`, the old agent and its engine (128 to 136 together). Their threads went from 27 or 28 to at most 37, and the engine's mappings from 186 to 212, nearly all in the first 270 losses.
- **The old engine** gains 7 MB in the first 135 losses, and then 12 to 16 KB for each. It also holds the queue's results.
- **The file of events** gains 26 to 34 KB a loss, and `mpiexec` prints 1.2 KB. They are logs. `tidelock report` took 1.4 s on D's, and printed 10,711 lines.
- **E's join** went from 0.30 to between 0.44 and 0.51 s. A new host's `mpiexec`, agent and engine then had 5, 10 and 10 MB, where they began with under 1.
- **With 128 ranks on a machine,** a restart took 0.22 to 0.72 s after 20 losses, and 0.22 to 0.49 s after 1,080, in three tries each. We had feared growth, since each slot's store has its own table of machines.
- We did not find out why the worst first save grows, or why one of D's restarts took 1.7 s. A host was joining during that one.

**A first save** in `bench/first_saves` took 0.28 to 0.63 ms in a new job, and 0.44 to 0.69 ms among 72,000 names. Those are the medians of three runs on the busy host.

### The folder kept the checkpoints of finished tasks

A task's checkpoint leaves the folder during its taker's later calls, once the queue is synced. A team that was hit before that left it to the taker of the last task, so for all 18 hours, and across stops. Members of 2 s make that likely, but a real one's checkpoint may have 64 GiB.

| Who drops it | Trouble |
|---|---|
| Every restarted team drops all that are marked | Each living team has a mark, so 128 teams would drop 1,024 names each |
| The next attempt finds its own by their stamps | A further epoch with a get for each mark, during the recovery |
| Whoever takes a task over drops its share, by the task's number, of the marks that are over four draws a taker old (chosen) | A few stay at any time. If only one rank of each team takes, most shares have no owner |

It reads nothing more, and a job without leftovers hardly makes another drop. After 540 losses of C's kind, the folder had 92 files and 135 MiB before, and 16 files and 18 MiB with this change alone. In the unit test, the most checkpoints at once fell from 66 to 16.

### The tool missed a job while a host joined

Each join writes the job's note over in place, since the job's processes hold that file. A command that read it just then passed it over, and said that there was no job. The note had grown to 130 KB when that ended C.
A reader now tries again while the note is under 2 s old. A new file would lose the holders' locks, and a lock for the writer would wait for them for ever on NFS. The test failed in 16 of 20 runs before, and in none of 100 after.

The note also leaves out lost hosts that had joined, so it has 2 KB in place of 176. Together with a lighter list for each agent, that took `mpiexec` from 7,872 to 7,056 KiB in one pair of runs of 1,080 bare replacements. A join's time did not change beyond the noise: it was 331 ms before, and 384 after.

## What still grows

- **A lost machine** keeps its number, name and a bit in each set. An old engine has about 4.5 KB of live blocks for it, of which 2.7 are the shells of its links and connections, and `mpiexec` has 2 KB, of which 0.6 have since gone. They were about 8 and 13 KB, and the second was quadratic, since each gone agent's channel kept its largest input.
  Resident memory is more, probably because those blocks pin pages among the freed copies of the plan. Trimming the heap after a join gained nothing.
  We left the shells: a turn or an epoll event may still point to one, so freeing them needs a round of all threads beside the fences, for 3 MB.
- **A join** passes the list of all machines as JSON several times, which a profile shows as most of its growth. A new engine also goes through all kept ranks twice for each lost machine, which by arithmetic takes 0.3 s at full size.
  After 1,080 losses, an addition and a kill cost the job's processes 0.39 s of processor time together, of which no function had over 5%. Leaving lost hosts out of a new agent's plan would change its number there, by which stand-ins are bound to cores.
  `tidelock status` names every lost machine, and has two series of metrics for each.
  To forget machines, the plan, the tool's account of the job and the checkpoints' layout would all have to stop indexing by number.
- **The cataloguer** keeps about 100 bytes for each name that has reached the folder.
- **Respawned ranks** are never erased, since any survivor may hold a communicator that names one. Their amendments go, but the chronicle's entry is nearly as large. Erasing them needs each rank to say which ranks it still names.
- **Members of an ensemble** stay, since whichever machine leads must be able to write every member's history to the folder.

## Three things found on the way

**A test of an engine's memory failed by chance,** with 2,064 KiB against a bound of 1,260. Live blocks were under 500 KiB, so it was a peak. The time accounts kept each ended world's figures as JSON until their next record, 2 s later, and copied them twice. So the peak followed the rate of deaths, and each death put off the trimming of the heap.
Four runs gave 1,270 to 1,820 KiB before, and 780 to 860 once those figures left in batches of 16.

**Retiring needed every machine to answer,** so that the others would keep a majority. The proposer now checks just that. It also needed equal digests of news, and so rounds, which a silent machine holds up. It is enough that one other machine has its whole log.
A retired machine whose neighbours had all retired after it found nobody to answer, and stayed for `--expel-after`. It now asks strangers too, and stayed at most 0.09 s in 40 seeds of `exodus`.

**`simulator joins --mirrors --seed 6332` notices a silence late** because of the allowance for [full paths](../docs/internals/links.md#full-paths). One of the observer's links had stalled behind a one-way cut, and then carried its backlog of 37 KB at once. That counts as a full path for 4 s and is remembered for 8, in which each stamp gets 0.6 s more.
The checker does not know of that allowance. With `--saves` as well, 2 of 250 seeds failed that check, and both had a full path. We changed neither the rule nor the checker.
