# Waking a rank once, and running a crowded core in rounds

## The problem

With 128 ranks on two cores the ensemble ran at [61% of the bare program](where-the-time-goes.md). A rank woke for each unlock and each strip, and yielded in between. Its worker sent each answer as soon as it had one.

**The targets are missed.** A step now costs 15% less processor time and a quarter fewer packets, and the rate is 69 to 74% of the bound, where the release has 63 to 64% and the target is 85%. [Compression](smaller-epochs.md) gains far more, but only on smooth data.

[A later entry](dense-step.md) explains the rest of the cost, and has newer figures.

## Questions for real machines

Each was written down before its cluster was started. One pod of 16 machines with two cores answers them, since the groups of a pod use no other. They took three pods, and 15 core-hours.

1. What do one wake-up for each step, late unlocks and rounds gain, each by itself, and how long should a round be? Loopback cannot say.
2. The same again without the costs that the first profile showed. What would it be worth to take two steps while a tile is in the cache? What does compression gain, and what rate does a link measure there?
3. What does each change gain, in three turns with the bound and the release? Do saves suffer in rounds? Do rounds pay with four ranks to a core?

## What ships

- **`MPIX_Win_await_origins`.** The mailbox has a bit for each origin, modulo 61. A writer clears its bit, and wakes the rank only if that was the last awaited one. Answers to begun unlocks are counted by the inbox's length, and wake nobody until all are there.
  Exact counts for each origin would need a table for each window, which local writers would have to map. With bits, a collision only ends a wait early.
- **Rounds,** as [the manual](../docs/internals/architecture.md#rounds) has them. They are timed, so no rank has to wake its worker, and one that dies or stops holds nothing up. Only the new call turns them on, so programs that wait otherwise keep their latency.
- **A short epoch stays in one frame,** a frame is allocated at the size of the last, and the tick leaves a calling rank's outbox to its round. In the first profile the tick sent about a seventh of the bytes, in packets of its own. These were not timed by themselves.

## Where a step's time goes

The third pod, in three turns, with 2,048 ranks and one member of 60 or 70 steps for each group. A rate is the median second. The other figures are medians of the three runs, over all 16 machines, in the middle of a run.

| | The bound | 0.5.0 | The call, unlocks late | And rounds | **Rounds, unlocks at once** |
|---|--:|--:|--:|--:|--:|
| Steps a second | 1,060, 1,049, 1,075 | 681, 674, 678 | 697, 749, 710 | 650, 792, 742 | **788, 724, 761** |
| Over the bound's, % | | 64, 64, 63 | 66, 71, 66 | 61, 76, 69 | **74, 69, 71** |
| Ranks in user mode, µs for a tile's step | 523 | 669 | 583 | 571 | 600 |
| Ranks in the kernel | 152 | 197 | 130 | 113 | 111 |
| Engines in user mode | | 171 | 173 | 132 | 125 |
| Engines in the kernel | | 236 | 240 | 181 | 176 |
| The tunnel, and other work | 609 | 838 | 808 | 802 | 778 |
| **All of that** | **1,284** | **2,111** | **1,934** | **1,799** | **1,790** |
| Packets | 3.1 | 4.8 | 4.7 | 3.6 | 3.5 |
| Switches, the tunnel's included | 15 | 55 | 32 | 22 | 22 |

The last column ships. It was timed as a switch in the example with late unlocks, and written afresh afterwards.

**The rates are noisier than their differences.** In three more turns of 110 steps the bound did 1,018, 1,027 and 1,032, the call alone 696, 523 and 710, and rounds 645, 798 and 597. Each bad run had a machine of which the hypervisor took a third or more.
So the gain of rounds in processor time is sure, and their gain in rate is not. On the first pod the bound did 934, the release 679 and the first rounds 711. On the second, where the hypervisor took half of several machines, they did 750, 409, and 382 to 437.

With saves every 5 s, the release did 291 steps a second that count and this form 422, in one run each.

## What it costs elsewhere

Sixteen rows of the benchmark ran five times in turn on an idle host of 32 cores, before and after all of this, compression included. The medians' ratios were 0.94 to 1.20.
The lowest were the halo within a machine (0.94), at 32/2 and with four ranks to a core (0.95), and the ensemble at 32/2 (0.97). Only the last lay below the earlier runs' range, by 1%. Runs of one row differed by up to a half, so a cost of 5% would not show.

## What stands in the way

- **The engine is a second process.** It costs 300 µs for a step, where the bound spends 150 in the kernel. At 85% a step may cost 1,510 µs, which leaves 80 beyond the bound and the engine's extra 150.
- **The tunnel and other work cost 170 µs more,** at only 0.4 more packets. About 40 of those are the guest kernel's page scanner, and some are our sampler, which reads 128 processes. The rest is not explained.
- **The hypervisor takes more from machines that run Tidelock.** The bound's dense runs on the third pod were all within 4% of 1,055, while about a third of ours met such a machine. We did not find out why. Our guess is the host's faults on fresh pages, since we hold four times the memory. This is the next thing to measure.
- **Copies are not the gap.** All three of ours in user mode take 65 µs, and the bound has two. Sending from the outbox and receiving into the window could save about 25 µs each, so neither was built.
- **The slowest 1% of epochs cannot reach 120 ms while ranks take fair turns.** The machine that sets the pace is always busy, so each of its ranks spends nearly a whole step, 160 ms, waiting for the core inside some call. Its strips are always there already, so that call is the unlock.
  A sixteenth of all epochs are such. With unlocks at once the first pod gave 285 ms, as for the release, and the second 404 against 480. The medians were 42 and 71 ms, against 50 and 35.

## What failed

| Trial | Result |
|---|---|
| The example collects its unlocks after computing ([the patch](paths/late-unlocks.patch)) | The same processor time and rate. An epoch then lasts a step, and the slowest 1% took 480 to 680 ms. A target has one epoch at a time, so the next step's strips wait for this one's answers anyway |
| The call does not wait for answers | 653 against 711 steps a second, and 2.7 more switches, in one run |
| Rounds of a sixteenth, an eighth and a quarter of a wait | 711, 688 and 704, with 3.5, 3.3 and 3.0 packets. We took the middle, and at most 8 ms, for the sake of other requests |
| Waking only 4 of 64 ranks at a time | 658, and 3.9 packets |
| Waking all, with a worker of ordinary precedence | 557. We think that the kernel runs every rank before the worker, and the neighbours run dry |
| Rounds with four ranks to a core, on two cores | 342 and 526, against 360 and 399 without, 326 and 428 for the release, and 731 and 611 for the bound. They save 15% of the processor time, but that proves no gain, so rounds need eight ranks. Machines of one core were not tried |

We had guessed that the tunnel's cost was in packets, since both grew by half from the bound to the release. The bound with rounds of 8 ms sends 2.6 packets for 3.1, and runs no faster, within 1%. So the cost is in bytes.

## Why Tidelock beat the bound on loopback

It is probably the cache. The bound goes round its tiles in turn, so each step starts cold. With `--alone`, one tile does 7,368 steps a second, four do 4,914, and 64 do 3,312.
On loopback an answer takes microseconds, so a group of ranks can take many steps in a row while its tiles are in the cache. All 16 seats on four cores gave 441 steps a second with one tile each, and 319 with 16. We did not trace the ranks' order.

That does not carry over to a network, where dozens of other tiles pass in a round trip. With a switch that has since become [`--pairs`](dense-step.md#steps-in-pairs), the bound took a second step whenever it could, which saved 8% of its time in user mode, and left its rate alone (723 against 750).
So the bound in `bench` is the untuned one by default. The first form of it did 918 and 1,087, beside 934 and 1,049.
