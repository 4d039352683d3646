# Costs that grow with a job's size or age

**Problem.** At 0.4.0 several costs grew with the whole job where only a few ranks took part, and memory grew with every fault. [news.md](news.md) and [costs-of-large-communicators.md](costs-of-large-communicators.md) have the changes.
This entry has what they came to in 0.5.0, and where the remaining bytes are.

## With the job's size

All runs had four cores of one host, on which compilers used the idle time. Machines were stand-ins of 128 ranks, in a network namespace of their own. Trust the counts more than the times.
The programs are the ones that gave the figures for 0.4.0, and are not in this repository. They count each rank's heap exactly, its voluntary context switches, and the bytes on the loopback device.
Each figure is from one run unless it has a range. We did not run 16,384 ranks, for lack of memory.

| Cost | 0.4.0 | Target | Now | Met? |
|---|--:|--:|--:|---|
| An uninvolved rank's wake-ups at a machine's crash | 75 to 100 | 5 | 4.1 to 4.6 at 8,192 ranks; 2.3 to 2.4 at 2,048 | Yes, but 5.0 to 5.4 with 2,048 ranks on one core |
| Its wake-ups at another group's revocation | 1 | none | under 0.01 at 8,192 | Yes |
| Groups restored after a crash: 8,192 ranks on four cores against 2,048 on one | not measured | 1.5 times | 0.7 times: 1.4 to 1.8 s against 1.9 to 2.5 s | Yes |
| The same, both on four cores | 4.2 times | | 3.3 times: against 0.4 to 0.5 s | |
| The example ensemble's processor time at 4,096 ranks, with 128 spares against none | 8 to 13 times | 1.2 times | 1.19 times: 106 s against 88 to 90 s | Barely |
| A split into groups of 16: bytes sent for each rank | 198 KB at 16,384 | 1 KB at 16,384 | 59, 65 and 108 to 129 bytes at 1,024, 4,096 and 8,192 | At 8,192 |
| A shrink: memory kept by each rank | 132 KB at 16,384 | 4 KB at 16,384 | 1.3, 0.9 and 1.0 KB at those sizes | At 8,192 |
| A sparse `MPI_Alltoallv` at 8,192: peak memory | 961 KB | 128 KB | 73 KB, of which the caller's arrays are 66 | Yes |
| An idle engine with a full mesh of links, against without | 3.6 times | 1.2 times | 1.15 and 1.27 times, in two runs | Within the noise |

- **The crash** hits 128 groups of four, at either size. Each revokes, takes a spare and restores. So the same work gets four times the cores in the third row, which flatters it. Each range is of three runs.
- **A revocation's wake-ups** are the difference from a phase of the same length without one.
- **The spares** ran `--group 16 --tile 16 --layers 1,3 --members 248 --steps 20 --checkpoint-every 10`, twice each, with the same answer. It computes almost nothing, so the start and the end make up most of that time.
- **The split** includes the barriers around it, and the heartbeats meanwhile.
- **The mesh** had 256 machines of four ranks, measured in periods of 2 s. The first period after the mesh was made is left out. In the longer run, ten periods before it took 3.2 to 4.5 processor seconds, and fourteen after it 3.4 to 5.3.

## With the job's age

**Memory does not level off.** We recorded the call stack of each live block in an engine, at two moments of a job, and took the difference. Tables that double make a single line vary by up to a half.

| What an engine keeps, in bytes | Each death and respawn | Each attempt of an ensemble | Each replaced machine of two ranks |
|---|--:|--:|--:|
| The server of a rank that died on this machine | 1,440, now 0 | 0 | |
| Amendments | 210 | 190 | 560 |
| The directory's entries, and the world's token | 180 | 150 | 600 |
| News of the failure | 160 | 0 | 150 |
| The scheduler's record | | 140 | |
| The shell of a closed link, and of its connection | | | 2,140, before its queue was made to start empty |
| The event, kept in case the machine that should tell of it dies | | | over 600, before it was packed |
| All, with the many smaller tables | 650 now; 1,150 before, on three machines | 450 | 5,600 before |

The deaths are 1,500 of `tests/spawning/storm`, the attempts 1,500 of two ranks each, and the machines 150 under `tests/launch/healer`.
Resident memory is more. An engine had 16 MB after 20,000 deaths on two machines, against 30 MB before, so 0.8 KB for each. A replaced machine adds 9.3 KB to an old engine, against 9.9 before, and 7 KB to `mpiexec`.

**What was freed.** A dead rank's server stayed for as long as its family, and the first world's family never ends. It now goes when the rank's own world ends. One entry takes the late records of all such ranks, as it did for attempts.
It drops requests, as a dead rank's server does, and still answers a target that revokes one of the rank's epochs. We first meant to let its server go on answering, but that knows only its own rank to be dead, and would have called the others' windows freed.

**Time grew too.** Each end of a world went through the news of every failure so far. Four pairs of ranks that did nothing but die and respawn needed 9.5 s for their first 2,000 deaths, and 20 s for the ninth 2,000. Now each 2,000 take 8 to 11 s.

**What stays, and why.** A machine that joins or wakes is told every amendment and failure, and any record may name any rank. Dropping them needs a snapshot that stands for the history, which is a new protocol and was not built.
By arithmetic, tighter containers would save about a quarter, and change nothing about the growth.

**A join** took 0.41 to 0.46 s after those 20,000 deaths, before and after the change, and its profile is flat: no function has over 6%. By arithmetic that is 4 s after the 170,000 worlds of an 18-hour storm.
Its sponsor needed 25 MB more just then. The welcome grows by about 260 bytes for each death, and a message holds 64 MiB. So by arithmetic no machine can join after about 250,000 deaths that were each respawned alone.

## A thousand deaths, with every machine replaced

The example ensemble ran on 24 ranks and seven stand-ins, one of them spare, with `--tile 8 --layers 1,3 --steps 600 --checkpoint-every 30`. A random rank was killed 1,000 times in 186 s.
After every 140 kills a machine was added, and one of the first seven was killed. The answer of its 4,961 members was that of a run on one rank.

| After | Kept checkpoints, roughly one for each finished member | An engine's private memory |
|---|--:|--:|
| No death | not counted | 0.9 to 2.6 MB |
| 250 kills | under 1,950 | 5.1 to 6.9 MB |
| 1,000 kills | 3,852 | 7.6 to 10.0 MB |

In a profile of a second run, from the 30th kill to the 300th, two thirds of the growth were links' buffers. A quarter was the members' saved results and their lists, which the program still needs. The deaths themselves were about a twentieth.
The first run's events have 1,134 ranks that died of `SIGKILL`. Two machines were named slow for other work, which makes groups evict their ranks there. We did not check that this explains all 134.

## Tests

`tests/news/test_costs.py` bounds an engine's growth between 200 and 800 deaths. Its test of a join's bytes after 50 and 200 deaths is expected to fail.
