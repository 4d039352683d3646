# Figures of earlier commits

This was the manual's page on performance at `fce19044`, before it was cut down to [one commit](../docs/performance.md). Each figure keeps its method, and its commit where that was recorded. The history [lacks](lost-commits.md) `5e75fe5a` and `97f53282`.
Outside the storms, and unless they name teams, the figures for *the ensemble* and the storm-surge example are of its [earlier design](../tests/mending/README.md), which mends its own groups.

## The storm

`bench/storm/storm.py` runs [the example](../docs/ensemble.md) on teams, with default settings. Machines crash and fall silent in turn, and join again a minute later. Some losses are real cuts of the network or the power.
*Goodput* is the rate of steps that count towards the answer, over that of a run with no fault. Each figure is one run, and no storm's answer differed from its calm run's.
The machines were virtual. Their speeds differ by up to a factor of two, and their network tunnels use the same cores.

**The dense job** has 16,384 ranks on 128 machines of two cores, with ten spare ones. Once eight neighbours crash together, and once a machine turns slow. The *limit* is the time that a bare program needs for the same steps over TCP, without compression.

| | A loss each minute, at `6e2ad70e` | Target | One every 15 s, at `d3da4b08` | Target |
|---|--:|--:|--:|--:|
| Goodput | **86.1%** | 90% | **70.6%** | 75% |
| The whole run, over the limit | 1.04 | 1.4 | 1.45 | |
| The longest epoch | 2.6 s | 5 s | 3.0 s | 5 s |
| From a crash until all its teams have restored, median | **8.3 s** | 3.5 s | **8.0 s** | 3.5 s |
| From the start of a silence | **10.9 s** | 8 s | **16.8 s** | 8 s |
| Healthy machines expelled; checkpoints lost | none | none | none | none |

The machines slowed by 15% across the second storm and its calm run. [The journal](dense-storm.md) shows where the time went.

**The full job** has 16 teams of 256 ranks with 275 MiB each and `--noise`, on 128 machines of eight cores and 32 GiB, with four spare ones. At `708474b4` its goodput at a loss each minute was **78%** of a whole calm run, where the target is 90%. Only the first 16 of its 32 members were compared with that run.
A save took two minutes to become safe, so every struck member began again. [The journal](full-storm.md) has the table.

**Small machines** have one core and 4 GiB for four ranks of 275 MiB with `--noise`. On 128 of them with eight spare ones, goodput through ten losses was 90.3%, and the machines may have drifted by 3%.
Members were so short that no struck team had a save. [The journal](small-machines.md) has what a save costs there.

### Teams on one host

These storms have default settings, 16 teams on 16 stand-ins, and steps that sleep 100 ms. Each loss strikes an eighth of the teams, and half are silences. Each figure is one run of 6 to 36 minutes on a busy host, and gave its calm run's answer. [The journal](storm-on-teams.md) has the command and every run.

| A loss every | 60 s | 15 s | 8 s |
|---|--:|--:|--:|
| Target | 96% | 90% | 85% |
| Goodput, with regular losses | 97.9% | 95.5% | 93.9% |
| With random ones, which came from 1.5 times as seldom to 1.4 times as often | 98.2% | **88.3** to 90.7% | **79.8** to 92.0% |

The low figures come from silences that overlap, which are [waited out](../docs/teams.md#silent-machines) for `--expel-after`. The random figures at 15 and 8 s are of [three and six seeds](overlapping-silences.md#figures), at `9eac2c26`.

## One host

These figures are from an otherwise idle virtual machine with 32 AMD EPYC cores, whose stand-in machines talk over loopback. They come from `bench/run.sh build --runs 5`, at `662acf39`.
Each rate is the median of five alternating runs of 0.25 s, or three with four ranks to a core. Single calls within a machine ran for 20 ms. Windows have an error handler, no core is spare, and every answer is checked.

- A layout is ranks/machines, with a core for each rank unless a third number gives the cores.
- *Rate* is thousands of operations a second. An operation is a put, a get, an accumulate, a round trip, or one step of all ranks. [The benchmark's page](../bench/README.md) defines the workloads.
- *Peer* divides that rate by the better of MPICH 5 and Open MPI 5, each in its best configuration. **Bold marks a ratio under its target.**
- *Asserted* rows set [`mpix_assert_no_outside_news`](../docs/mpix.md#assertions), which the other runtimes ignore.

Runs of one row often differ by a fifth, so a ratio within 20% of its target could fall on either side. The journal has [every range](figures-after-the-fixes.md), and [what the fixes of bugs cost](costs-of-fixes.md).

### Across machines

| Workload | Target | Rate at 16/4 | Peer | Rate at 32/2 | Peer |
|---|--:|--:|--:|--:|--:|
| The ensemble | 1.5 | 332 | **1.46** | 481 | **1.13** |
| The same, asserted | 1.5 | 334 | 1.5 | 503 | **1.12** |
| The ensemble in blocks, asserted | 1.1 | 428 | **0.98** | 548 | **0.96** |
| Halo with computing | 2 | 399 | **1.9** | 798 | 2.0 |
| The same, asserted | 2 | 485 | 2.3 | 786 | 2.0 |
| Halo alone | 5 | 651 | **2.6** | 1,920 | **3.9** |
| The same, asserted | 5 | 925 | **3.9** | 1,920 | **3.9** |
| Halo beside a noisy neighbour | 1 | 487 | 5.0 | 1,230 | 5.5 |
| Uneven halos with a queue | 2 | 784 | 2.5 | 1,250 | **1.9** |
| The same, asserted | 2 | 1,010 | 3.3 | 1,620 | 2.5 |
| Halo on the program's own arrays | 2 | 381 | **1.5** | 1,010 | 2.1 |
| The same, asserted | 2 | 460 | **1.9** | 1,010 | 2.1 |
| Halo of subarray types on such arrays | 2 | 143 | **1.09** | 399 | **1.6** |
| Indexed accumulates under `MPI_Win_lock_all` | 2.5 | 416 | **2.48** | 296 | 3.8 |
| The same, asserted | 2.5 | 432 | 3.7 | 232 | **2.3** |
| Hot queue: an atomic under a lock | 6 | 153 | 6.3 | 404 | 16 |
| The same, asserted | 7 | 313 | 13 | 410 | 18 |
| Hot queue: get, flush and put | 2.5 | 77.9 | **1.9** | 69 | **1.7** |
| Hot queue: a counter | 2 | 326 | 3.0 | 418 | 4.1 |
| Short reads | 6 | 368 | **2.6** | 602 | **2.9** |
| Barrier | 1 | 64.8 | 2.1 | 80.3 | 1.50 |
| Allreduce | 1 | 66.9 | 1.9 | 80.8 | 1.6 |
| Time step, 1 KiB | 1.2 | 15.2 | 1.35 | 16.1 | 1.5 |
| Time step, 30 KiB | 1.2 | 3.69 | **0.75** | 2.67 | **0.75** |
| Time step with near neighbours, 1 KiB | 1 | 19.5 | 1.5 | 22.7 | 1.6 |
| The same, 8 KiB | 1 | 5.72 | **0.60** | 6.29 | **0.67** |
| The same, 64 KiB | 1 | 2 | **0.62** | 1.39 | **0.59** |

An epoch on a machine whose ranks all compute takes 81 µs on average at 16/4, and 99 µs at 32/2. The target is 100 µs.

| Workload | Layout | Target | Rate | Peer |
|---|---|--:|--:|--:|
| Allreduce | 8/4 | 1.4 | 65.3 | 1.7 |
| Time step, 1 KiB | 8/4 | 1.4 | 20 | 1.46 |
| Time step, 30 KiB | 8/4 | 1.4 | 5.33 | **0.77** |
| Round trip of a message | 2/2 | 1.2 | 103 | 1.25 |
| Lock, put and unlock | 2/2 | 2 | 61.9 | 2.2 |
| Scattered puts | 2/2 | 20 | 5,730 | 33 |
| Scattered accumulates | 2/2 | 20 | 5,320 | 37 |
| Puts of 1 MiB, with raw TCP as the peer | 2/2 | 0.9 | 2.82 | **0.895** |
| Gets of 1 MiB, likewise | 2/2 | 0.9 | 3.21 | **0.84** |
| Lock, put and unlock on own arrays, with `MPI_Win_allocate` as the peer | 2/2 | 0.67 | 51.4 | 0.84 |
| Scattered puts, likewise: four runs at `2264934c` | 2/2 | 0.67 | 4,460 | 0.97 |
| Puts of 1 MiB, likewise | 2/2 | 0.67 | 2.82 | 0.90 |

### Independent workloads

[Three programs](../bench/independent) were written without sight of the benchmark, with uneven sizes, work between calls, and no assertion or error handler. These are their speeds over the better peer's, from the medians of three alternating runs of `bench/independent/turns.py` on such a host, with the library of `26639b51`.

| Workload | The benchmark at 16/4 | 16/4 | 16/1 | 32/1/8 |
|---|--:|--:|--:|--:|
| Halos under locks on own arrays, with a barrier; the target at 16/4 is 2 | 2.6, and 1.5 on own arrays | **1.03** | 0.67 | 0.99 |
| A hot queue from which every rank draws | 6.3 | 1.13 | 0.73 | 5.1 |
| Scattered sums under `MPI_Win_lock_all`; the target at 16/4 is 2 | 2.48 | 3.2 | 0.63 | 1.9 |

At 16/4 the queue's better peer is Open MPI, whose rank 0 did every task itself when we counted. Tidelock shares the tasks out, but is hardly faster than that one rank. [The journal](independent-workloads.md) has every run, and the reasons.

### Within a machine

| Workload | Target | Rate at 4/1 | Peer | Rate at 16/1 | Peer |
|---|--:|--:|--:|--:|--:|
| Halo | 3 | 849 | **1.44** | 2,900 | **1.5** |
| Halo on the program's own arrays | | 362 | 0.91 | 1,210 | 0.88 |
| Time step, 1 KiB | 1.5 | 242 | **1.26** | 136 | **1.21** |
| Time step, 30 KiB | 1.5 | 24.8 | 1.5 | 9.14 | **1.10** |
| Messages and collectives up to 1 MiB: geometric mean of 13 rows | 1.5 | | **1.42** | | **1.48** |
| The worst of those rows | 1 | | **0.87** | | **0.72** |
| Puts and gets up to 1 MiB: geometric mean of 16 rows | 0.7 | | 0.82 | | 1.04 |
| The worst of those rows | 0.7 | | **0.26** | | **0.32** |

Starting and ending 256 ranks takes 0.15 s. That is 32 times as fast as the better peer.

### Four ranks to a core

The peers poll, which costs them most here.

| Workload | Layout | Target | Rate | Peer |
|---|---|--:|--:|--:|
| The ensemble, asserted | 32/4/8 | | 147 | 18 |
| Halo with computing | 64/4/16 | 8 | 493 | 17 |
| Halo alone | 64/4/16 | 5 | 849 | 13 |
| Hot queue: an atomic under a lock | 64/4/16 | 20 | 262 | 63 |
| Hot queue: get, flush and put | 64/4/16 | 20 | 40.6 | **10** |
| Hot queue: a counter | 64/4/16 | 20 | 503 | **18** |
| Short reads | 64/4/16 | 20 | 493 | 35 |
| Allreduce | 64/4/16 | | 10.3 | 6.7 |
| Allreduce | 16/1/4 | | 73.4 | 2.8 |
| Time step, 1 KiB | 16/1/4 | | 27 | 2.3 |

### Fairness

The slowest rank should get 80% of the mean rate. Of the 149 rows in the journal, **37** miss that, and the least share is **47%**. They are halos, reads, indexed accumulates, puts and gets within a machine, and one hot queue, at 79%. The ensemble meets it.

### Every kind of call

`bench/calls/sweep.py build --runs 3` times 1,346 rows on four cores and takes each runtime's fastest run. Each cell has the median ratio of a family's rows to the better peer.
This sweep is from `5e75fe5a`, which lacks a guard of today's reports. So it overstates the speed of writes within a machine.
Threads between machines ran once, and four of the peers' six jobs there did not finish in their 30 s.

| Family | 2/1/4 | 4/1 | 2/2/4 | 4/2 |
|---|--:|--:|--:|--:|
| Allocated windows | 0.63 | 0.80 | 0.92 | 0.96 |
| Shared windows | 0.63 | 0.71 | | |
| Windows on own arrays | 0.66 | 0.69 | 0.93 | 0.67 |
| Dynamic windows | 0.36 | 0.44 | 0.87 | 0.72 |
| `MPI_THREAD_MULTIPLE` | 0.54 | 0.65 | 1.6 | 1.8 |
| Messages | 0.99 | 0.92 | 0.76 | 0.76 |
| Collectives | 1.13 | 1.46 | 1.03 | 1.15 |

The targets are no row under 0.1 of the peer's speed, and fewer than 10% under 0.5. In fact **13 rows (1%)** are under 0.1, and **354 (26%)** are under 0.5.
Those 13 are short puts to a rank's own array, indexed puts and gets on local dynamic windows, `MPI_Win_sync` at 4/2, and epochs with `MPI_MODE_NOCHECK` on a shared window.
The journal lists [the calls that were slower than in 0.4.0](figures-beside-releases.md#which-rows-are-slower-than-040).

### Long transfers

| | Result | Target | Method |
|---|---|---|---|
| A send or broadcast of 16 MiB while ranks compute, over MPICH's time | 0.2 to 0.8 | 1 | `overlap 16` on 16 ranks of four real machines, medians of three runs. [With no core to spare](deputy.md#what-stands-in-the-way), MPICH's lone sender is done sooner |
| The slowest 1% of short epochs beside 1 MiB puts, over that without | 4.3 at 48/6/6, **19** at 48/6/24, 3.1 at 10 Gbit/s, **27** at 1 Gbit/s | 5 | `beside_puts 1024 1` on an idle host, medians of four runs |

## Mirrored windows

These are three runs each of `build/bench/hot_mirror`, whose first lines give its use. All stand-in machines shared four cores of a busy host, so the rates are bound by processor time, and say little of real machines.

| | Layout | Result |
|---|---|--:|
| One atomic under the exclusive lock, over an ordinary window's rate | 500 ranks on 25 machines | 1.4 to 1.6 |
| | 500 ranks on 100 machines | 1.5 to 1.9 |
| The longest wait when 30 ranks are killed, the holder among them | 500 ranks on 50 machines | 0.3 to 0.4 s |
| The same when their machines are frozen | | 3.8 to 3.9 s |
| The longest flush of 200 ranks when the host is killed | 205 ranks on 41 machines | 0.04 to 0.07 s |
| The same when it is frozen | | 0.3 to 0.4 s |

## Checkpoints

These are for data that does not compress. Data that does makes the pause, and a restore, two to three times as long: `build/bench/large_state` times your own.
They are milliseconds on the same kind of host and at the same commit as [the tables above](#one-host), for `mpiexec -n N --machines M build/bench/checkpoints MIB 3 N 0`. Each is the median of three runs of three rounds.

| | 2 ranks of 256 MiB on 2 machines | 16 ranks of 64 MiB on 4 machines |
|---|--:|--:|
| A plain put of the same bytes to another machine | 254 | 136 |
| A save, with everything changed | 276 | 161 |
| A save, with 1% changed in whole pages | 41 | 38 |
| A save, with 1% changed in single words | 60 | 43 |
| A restore | 35 | 40 |
| The pause in `MPIX_Win_icheckpoint`, with everything changed | 40 | 51 |

A save reads the whole window, however little has changed. A job's first saves need fresh memory, and the slowest save took 2 s.

For the disk, 4 ranks of 256 MiB on 2 machines ran `build/bench/checkpoints_on_disk` on ext4, as often. A sync straight after a save takes 261 ms, against 305 ms for plain writes with `fsync`.
A restore in a later job takes 401 ms, against 306 ms for plain reads with nothing cached. That is **0.76** of their rate, and the target is 0.8.

On six cores of a busy host, the example ensemble with 256 ranks of 8 MiB took **3.5 to 3.9 s** from `SIGTERM` to a saved exit, in three runs. The target is 2 s more than plain writes, which took 0.7 to 0.8 s.
[The journal](cost-of-a-save.md) has those runs, and what a save sends.

## Teams and queues

These are for 1,024 teams of 16 on 128 + 2 virtual machines of two cores, with `bench/team_restarts` and `bench/task_queue`. The ranks sleep and restore nothing, and faults are signals to all of a machine's processes.

| Until the last team | Seconds | Runs |
|---|--:|--:|
| Has made its first step, from the launch | 1.0 to 1.7 | 6 |
| Has its first task, if all ask at one instant | 0.22 to 0.24 | 3 |
| Steps again after a crash | 1.5 to 1.7 | 3 |
| Steps again after a silence begins | 6.0 to 6.1 | 3 |

With 2,048 computing ranks on 16 + 2 such machines, `examples/storms` took 125 s without faults, and 143 and 148 s through seven and nine of them, with the same bits. A power loss counts as a silence. [The journal](teams-on-real-machines.md) has every fault.

## Files

These are milliseconds for eight ranks on eight cores of that host, in ext4's page cache. Each is the best of three runs of [`compare.py`](../bench/README.md) `--calls 'file-.*' --layouts 8/1 8/4`.
The fields have 4-byte values, and are tiled over the ranks with halos in memory. All calls are collective.

| | One machine | MPICH | Four machines | MPICH |
|---|--:|--:|--:|--:|
| Appending a field of 43×82×16 | 0.13 | 0.52 | 0.32 | 0.64 |
| Reading it | 0.060 | 0.40 | 0.22 | 0.61 |
| Appending a field of 1000×500×30 | 17 | 35 | 21 | 37 |
| Reading it | 6.3 | 27 | 15 | 33 |
| Writing blocks of 8 bytes, with gaps | 6.1 | 11 | 6.4 | 7.9 |
| Writing blocks of 4,000 bytes, with gaps | 2.0 | 0.67 | 2.8 | 1.1 |

One process appends the larger field in 13 ms without MPI.

## Ensembles of unchanged models

With 320 members that each sleep for a second, `tidelock ensemble` keeps 32 slots 75.7 to 76.8% busy. Each attempt [holds its slots](../docs/internals/ensemble-design.md#the-steps-of-an-attempt) for 250 ms after its end. With 1,000 members, the command, agents and engines hold 8 MiB after a tenth of the run, and 9 MiB after nine tenths.
Each figure is from three runs of `bench/members.py`, on four stand-in machines of an idle host with 32 cores.

## Slow machines

`tests/health/sick_cost.py` runs the example ensemble on five network namespaces that share four cores of a busy host, and strikes one of them for good after 3 s. The work takes 12 to 16 s with no fault.
Each fault ran four times, and the longest delay eight. The targets are that the machine is [named](../docs/machines.md#slow-machines) within 10 s, and that the run takes at most 15 s longer than with a crash.

| Fault | Seconds until it is named | Seconds beyond a run with a crash |
|---|--:|--:|
| A link of 5 Mbit/s | 6.1 to 7.3 | 4.0 to 8.9 |
| A round trip of 100 ms | 6.1 to 6.2 | 8.6 to 11.7 |
| A round trip of 800 ms | 6.5 | 0.3 to **18.9**, with three runs over 15 |
| 20% loss each way | 6.1 | 0.6 to 6.4 |
| Stopped for 95% of each second | 6.0 to 6.2 | 2.0 to 9.8 |
| A quota of 5% of a core | 6.5 to 7.3 | 5.4 to 7.4 |
| 19 busy processes on its one core | 5.1 to 6.2, and once **31** | 3.7 to 7.0, and once **31** |

All 32 runs gave the fault-free answer. [The journal](slow-machines.md#what-a-sick-machine-costs-the-ensemble) has each of them.

## Counting time

[Counting where the time goes](../docs/watching.md#where-the-time-goes) makes short calls 0.14% slower at the median of 48 measurements, and 1.3% at the worst. Those are barriers, reductions, round trips, probes and epochs, on 2 and 8 ranks of four cores, in batches with the counting switched on and off in turn.
In a profile of the storm-surge example with 64 ranks to a core, it takes 0.75% of the processor time in the ranks. [The journal](time-accounts.md#what-it-costs) has the method.

## Costs that grow with a job

These jobs ran on four cores of a busy host, on stand-in machines of 128 ranks, once each unless a range is given. The targets for splits and shrinks are for 16,384 ranks, which did not fit the host.
[The journal](costs-that-grow.md) describes the programs, and [the limits](../docs/limits.md) say what grows with a job's age, which `bench/age.py` [measures](age.md).

| Cost | Ranks | Target | Result |
|---|--:|--:|--:|
| An uninvolved rank's wake-ups at a machine's crash | 8,192 | 5 | 4.1 to 4.6 |
| Its wake-ups at another group's revocation | 8,192 | none | under 0.01 |
| Time for 128 groups of four to take a spare each and restore | 8,192 | | 1.4 to 1.8 s |
| A short ensemble's processor time with 128 spares, over that with none | 4,096 | 1.2 | 1.19 |
| Bytes sent for each rank in a split into groups of 16 | 8,192 | 1 KB | 108 to 129 |
| Memory that each rank keeps after a shrink | 8,192 | 4 KB | 1.0 KB |
| A rank's peak memory in a sparse `MPI_Alltoallv` | 8,192 | 128 KB | 73 KB |
| An idle engine's processor time with links to all others, over that without, on 256 machines | 1,024 | 1.2 | 1.15 and **1.27** |

## Real machines

These were virtual machines whose speeds differ by up to a factor of two, and whose network tunnels use the same cores.

### Large jobs

The ensemble ran on 500 machines of one core and 4 GiB, at `97f53282`, once for each column. The first, middle and last machines lost power, 5 s apart by plan.
The smaller job had `--window 256 --steps 100 --members 32768`, and the larger `--steps 40 --members 65536`. This release has not run on more machines.

| | 4,096 ranks | Through three losses | 65,536 ranks | Through three losses |
|---|--:|--:|--:|--:|
| Millions of operations in the median second | 4.35 | 4.15 | 4.06 | 4.00 |
| Start-up, s | 15 | 13 | 15 | 14 |
| From then to the last step, s | 51 | 53 | 52 | 66 |
| The final gathering, s | 0.2 | 0.9 | 0.4 | 2.6 |
| A rank's longest wait between two steps, s | 1.0 | 3.7 | 4.1 | 6.4 |
| The longest epoch, s | 13.2 | 11.0 | 2.8 | 3.8 |

Each job gave the same answer with the losses as without, and dropped no live rank. The two long epochs came before the first step or after the last. At the start, each rank clears its 256 MiB under its own lock.

### What would limit 262,144 ranks

This is arithmetic from the runs above, and not a measurement.

- **Machines.** At 128 ranks each, the job has 2,048 machines. Its heartbeats are then [fragmented](../docs/limits.md), and so lost more often. So the job needs larger packets, or 256 ranks on each machine.
- **Start-up.** Each rank of the ensemble gathers and sorts a list of all ranks. If the whole start grew with the job, it would take a minute on machines of one core.
- **Memory.** At 65,536 ranks a rank had about 8 MB of its own, of which its tile is 3, and an engine about 130 MB. If the rest all grew with the job, they would have 23 and 520 MB.
- **Dense all-to-all calls.** With 8 bytes for each pair of ranks, one call moves at least 550 GB.

### Against bare sockets

A bare program does the ensemble's arithmetic and sends its strips over TCP, with no runtime and no lock. It is `bench/bound`.

On 16 machines of two cores with 128 ranks each, the ensemble ran 128 members of 200 steps, as teams of 16 with default settings, and so with saves. These are its rates in the median second of three turns, over the mean of the bare program's runs before and after each.

| | Target | The ensemble | Its slowest 1% of epochs |
|---|--:|--:|--:|
| A build without [compression](../docs/internals/links.md#compression) | 85%, and 120 ms | **75, 73, 67%** | **240, 286, 286 ms** |
| With it. The example's young fields shrink to under a third | | 96, 105, 89% | 202, 170, 286 ms |
| With `--noise`, whose strips shrink to 40% and whose saves do not | 100% | **86, 74, 74%** | 202, 240, 286 ms |
| The same with 100 steps and no save | | 93, 59, 109% | 286, 286, 340 ms |

The hypervisor disturbed these machines, and the bare program's own rate varied by a fifth. It is 13% higher with `--pairs`. [The journal](remembering-strips.md#what-stands-in-the-way) says where the rest of the time goes.
On 16 machines of one core with 4 ranks each, such teams reached **71, 82**, 104, **86** and 90% without compression in five turns of 700 steps, where the target is 90%. With it and `--noise` they reached 113, 96, 127, 132 and 76%. The hypervisor took up to half of one of those machines.

The next table is of the earlier example, without teams or saves. It gives its share in other layouts, in the median second of `--steps 100 --seconds 10`.
The three runs alternated with the bare program's, at `051b1842`. With `--outside-news`, the ensemble leaves out [`mpix_assert_no_outside_news`](../docs/mpix.md#assertions).

| Machines | Target | The ensemble | With `--outside-news` |
|---|--:|--:|--:|
| 16 of one core, with 4 ranks each | 90%, and 75% without the assertion | **76, 72, 75%** | **65, 64, 65%** |
| 4 of eight cores, with 128 ranks each | 90% | 94, 96, **79%** | 95, 94, **85%** |
