# Where a run's time goes

With one rank three times as slow as the rest, the others idled for two thirds of the time, and `tidelock status` said "Long waits: none". It saw only single waits of over a second. Nothing recorded what a save or a death had cost, and [the first table of the main job](where-the-time-goes.md) took a wrapped library and a sampler on every host.

## Who reads the clock

| Option | For | Against |
|---|---|---|
| Time every MPI call | It is what a program's own timers see | Two readings of the clock would be a large part of an epoch through a gate, which takes 130 ns |
| The rank marks its state, and the engine samples it at each tick | Two stores for each wait | When every core is busy, the engine tends to run just when a rank yields, and so would find it waiting. The ranks of a model wait together, so all would look idle. We reasoned this, and did not build it |
| The rank times every wait | Exact | Built first. With 8 ranks on 4 cores, short collectives, round trips and probes took 2 to 9% longer (medians of 12 turns beside the release), since each of their waits is a single yield |
| **The rank times long waits, and a sample of the short ones** | Under 1% | An estimate where waits are short |

We had guessed that a waiting rank has time to spare. It has not where ranks share a core: what it spends is taken from the rank that it waits for.

A polling rank reads the clock anyway, so it learns for nothing that a wait has become long. From then on, and in every sleep, the wait is open in the account, and the engine sees it while it lasts. Of the other waits, one is timed for about every 200 µs of waiting, at random, and stands for all. Finding whom a call waits for costs more than timing it, since it allocates, so each wait earns a thousandth of its length for that.
With budgets of twice that size, alike for every job, crowded calls still cost 1.3 to 2.1%: a budget in wall time is spent by each of a core's ranks. So crowded ranks sample and label ten times as seldom.

### What it costs

Runs beside the release could not show 1% on a shared host: one row moved between -29% and +5%. So [a patch](paths/counting-switch.patch) adds a switch, and a program times batches of a millisecond with the counting on and off in turn. These are the medians of 1,000 pairs, in two runs on four cores. The switch's own test is in both halves, and a change in the code's layout is not seen.

| In % | Barrier | Allreduce | Round trip | Iprobe | Epoch | Hot epoch |
|---|--:|--:|--:|--:|--:|--:|
| 2 ranks | 0.1, 0.1 | -0.1, 0.4 | -0.1, 0.0 | 0.7, 0.5 | -0.2, 0.2 | 0.1, 0.0 |
| 2 ranks on 2 machines | 0.0, -0.2 | 0.0, 0.3 | 0.0, 0.2 | -0.2, 0.2 | 0.5, 0.7 | -0.1, 0.7 |
| 8 ranks | 0.4, 0.8 | 0.4, 0.2 | 0.5, -0.2 | 0.7, 0.2 | 0.0, 0.2 | -0.4, 0.1 |
| 8 ranks on 2 machines | **1.3**, 0.2 | -0.2, 0.3 | -0.1, 0.5 | 0.1, 0.1 | -0.4, -0.2 | 0.4, 0.4 |

The example ran with 256 ranks on two machines and four cores, under `perf`. The counting's own functions had 0.68% of all samples in both runs, and reading the clock had 0.68% against 0.61% with the timing off. Ranks there sleep at every wait, so every wait is timed, with cold caches. Moving the account into the mailbox's first page gave 0.64% and 0.59%, which was not worth the change.
The engine's reading of its ranks is not in that figure, and we did not time it apart. The whole control thread had 2.2%, and it read the same kernel file for each rank before, for its health.

## Waiting for a core

The kernel says how long a thread was ready without a core, but not when. A rank that yields between polls is ready too, and on a crowded host would seem to wait only for cores. So the rank counts the time up to its last vain poll, and the engine takes that off. What remains is charged to computing as far as that lasted longer than the thread ran, and otherwise to the ends of waits.
The last yield of a wait counts whole as a wait for a core, although the input may have come late in it.

## Naming a cause

A graph of who waits for whom cannot do it alone. `MPIX_Win_await` waits for nobody in particular, and in a collective each rank waits for its neighbour in a tree. But the rank that others wait for is the one that does not wait. So a machine sends, for each world, the sum over its ranks, the one that waited least, and the rank that was awaited most. Each rank finds the last by a weighted vote, in two words.

| Mistake | Cure |
|---|---|
| The owner of a hot window computes, and so looks like a slow rank | Waits at windows are judged first |
| In an even, crowded run of the example, one rank was named for waiting 71% for a core, beside 35% for the rest | A rank must compute half as much again as the others, or lack a core four times as much |
| The others wait for a slow rank inside a collective save, so the saves get the blame | What a rank spends in saves beyond the least of any is a wait |
| Behind a link of 40 Mbit/s all ranks wait, and health names only links under 15 | The heartbeats' round trips show the queue at any rate |

Only the second of these was met in a run. We found the others by reasoning, and each has a test.
Sampling the lock queues each second would tell a hot lock from a slow target, but looking at a queue shuts its gate. So both are called a `window`, and the status lists the holders at that moment.

## Records

A team spread over 16 machines has one rank on each, so the sums by team are the figures of single ranks again. By arithmetic, they would be hundreds of megabytes for 18 hours of the main job. So a machine lists its teams only in one of every few records, and at each attempt's end. All figures are totals, so a lost machine costs only its last span.

4,096 ranks on 34 stand-ins and four cores, in 256 teams that span 16, wrote 856 records with 3.2 MB in 70 s. The machine that we had made slow was named. The report took 0.1 s. For 16,384 ranks we copied those records four times, since so many ranks need 16 GiB: the page had 1.7 MB, took 0.6 s, and could be read in Chromium. That look showed bars of silence that hid the shares, and restarts that were drawn seconds late.

The records first travelled as any other event. A launcher that was stopped for 12 s then made a host open its spool, and a host that could write none failed the job. Totals are now sent once, unnumbered, or not at all.

## What a restart has lost

Only the old attempt's machines know its last step. So the event is told by the first machine that has ranks of both attempts, which every machine can work out from the directory. A team on one lost machine leaves no witness. Its seconds follow from the save's age, and its steps are estimated from the new attempt's pace. Without a save we first charged the whole attempt, which gave 106 lost steps for a team that had finished five tasks and lost three steps. That case now gives only a bound.

## Holding a member back

An order could go through the ballots, but it needs no agreement. Each machine is told, and stops the attempt if it has ranks of it. The attempt's agreed end then carries the reason, and so reaches a machine that missed the order or joined later. A resumption is sent twice, so that no machine still stops the attempt that another has just started.
When only held members are left, the run ends with 75. Waiting for a resumption would keep an allocation idle for nobody knows how long.
A machine that is silent during both the order and the member's wait, and later leads, may start a member that had yet to run. The machines that get its ranks then stop it, if they heard.

## Profilers

We could not make the checkpoint calls appear to a profiler that has never heard of them. `MPI_Pcontrol` is the only way in, and mpiP takes its levels as orders to stop, reset or report. Nor can the library merge the profiles of two worlds. So the calls have their `PMPIX_` names, and a world that replaces lost ranks says that its profile is partial.
