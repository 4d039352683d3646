# Ranks that share a core and take short steps

## The problem

The ensemble reached [about three quarters](round-trips.md#the-ensemble-against-bare-sockets) of what a bare program does with the same arithmetic and strips. We counted what each step costs on four private hosts with one core and four ranks each, on a bridge with an MTU of 60,000.

| For each step | Bare | Before |
|---|--:|--:|
| Packets | 2.1 to 2.3 | 2.8 to 2.9 |
| Switches | 0.1 to 0.5 | 6.0 to 6.4 |
| Share of the time that the core is busy | 0.88 to 0.99 | 0.81 to 0.89 |

So packets were not the gap, and idle time was a good part of it. A worker that had yielded got the core back only after several ranks' steps. The first one's strips waited meanwhile, and the neighbours ran dry.

## Method

Even on an otherwise idle virtual machine, the bare program's rate went from 106 to 158 thousand a second within two minutes. So each option was a switch in shared memory, and one job changed among them about ten times a second, in random order.
A figure is the median ratio of bytes sent, over 16 to 36 rounds. With 128 ranks the tiles had a quarter of the arithmetic and about the same strips (`--tile 16 --layers 4,4,16,64,240`), since the model is only a fifth of a real machine's work.

| Change, on four hosts of cores × ranks | 1 × 4 | 2 × 128 | 8 × 128 |
|---|--:|--:|--:|
| **No nudge in a wait's first 50 ms** | 1.05 | 1.00 | 1.01 |
| **And the worker runs after each step** | 1.08 | 1.00 | 0.94 |
| And ranks do not yield just before they sleep | 1.10 | 1.01 | 0.94 |
| And the worker polls while all its ranks sleep | | 1.01 | 0.94 |
| And ranks never poll | | 1.00 | 0.93 |

By itself the second change gave 1.10 on one core, so differences of 0.02 mean nothing. The two bold rows ship, the second only on a host with one core. That core is now busy for 0.95 of the time. The target of 90% of the bound is still missed.

## What ships

**Nudges.** A wait that other input had interrupted posted a `Nudge` at once, and the next wait woke the worker for it. Waits of over 50 ms still do.

**The worker runs after each step.** It sleeps where it yielded, and takes `SCHED_BATCH` with short slices. It is then the next to run, but does not take the core from a rank. Forced on other workloads, with 16 ranks on four cores, this cost 16 to 53%, and 85% with delegation.
So ranks publish how long they compute between waits, and `ShortSteps` turns it on only for 40 µs or more in each call. A rank that stays outside MPI for a whole period turns it off. Only the order of threads changes, so no promise depends on it.

**Tiles go round.** All ranks of a machine had the same tile. In groups of 16, four machines sent four strips in each step, where the mean is three. Each member now shifts the tiles as on a torus, so a machine still has only four neighbours.

## Against the bound

Thousands of operations a second in whole runs of about 2 s, taken in turn on a 32-core EPYC virtual machine whose speed drifted. The bare program's own runs differ by a factor of two, so these give no ratio to better than a fifth.

| Hosts × cores × ranks | Bare | `3769a7c` | Now | Now, `--outside-news` |
|---|---|---|---|---|
| 4 × 1 × 4 | 115, 108, 58, 83, 64 | 64, 75, 57, 50, 52 | 63, 78, 83, 66, 72 | 78, 68, 81, 62, 75 |
| 4 × 2 × 128 | 107, 140, 148 | not run | 94, 88, 125 | 91, 94, 142 |
| 16 × 2 × 32, groups of 16 with the lighter tiles | not run | 536, 486, 469 | 537, 543, 533 | not run |

By their means, the first two rows are at 85% and 78% of the bound. The slowest 1% of epochs took 5.3 to 6.3 ms in the first, against 5.3 to 8.9 before, and 143 to 170 ms in the second.

## What failed

| Trial, on a busy host | Result |
|---|---|
| The worker sleeps, and takes the core at once | 4.1 packets and 8.7 switches in a step, for no gain |
| It yields, but keeps short slices | The yield returns at once, so this is the same |
| Answers wait up to 1 ms for a strip to ride on | 2.5 packets, but 0.64 of the rate with four ranks, and 0.83 to 0.91 with 64 on a core |

Our guess was that switches were the cost on dense machines. Going from 7.7 to 4.0 saved a tenth of the processor time with eight cores, but they then stood idle for longer. A profile of chosen processes also makes each switch look about twice as dear as a profile of their cores does.

## How to go on

With one core the engine takes about a fifth of a step, over half of it in the kernel, which the bare program pays too. The rest of the gap is spread over the library's calls, which run with cold caches, and the start and end of each member, which the bare program lacks.
On eight cores, a worker that sleeps is not woken by its own links while another is awake. That is our guess for the idle time there.
