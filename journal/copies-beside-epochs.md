# Copies beside epochs

**The problem.** Beside saves in the background, the slowest 1% of short epochs took 20 to 45 times as long as without. Machines were named slow for the queues of their own copies.

## Where the queue is

The first plan was a stream of their own for copies. It was built in ten lines, as a second bank of link indexes: [the patch](paths/links-for-copies.patch). It showed no gain, on a host too busy to show a small one.
The reason is plain, though. A rank with its own worker already has its own connection, and a team's partners are half the job away, where it sends no epochs. At 1 Gbit/s the median epoch took 4 to 6 ms with no connection shared. The queue is at the path's bottleneck, and every connection stands in it.

| Option | Verdict |
|---|---|
| Links of their own | See above. They also double the descriptors that a job must be sure of |
| Mark the packets as of low priority | Only some queues look at that, and a cloud's rate limiter does not |
| Have the kernel pace them, by TCP's round trips | It needs links of their own, and takes a tunnel on a busy core for a queue |
| A fixed small limit on the bytes under way | Workers that run in rounds answer after up to 8 ms, so 128 KiB would give 8 MB/s |
| **One limit for the machine, which follows the rate** | No new route, no timer, and it also bounds what waits at a busy receiver |

## The rule, and the one that failed

The first rule began at 8 MiB, judged every round trip, and raised the limit whenever the rate was under 75% of the best. It gained nothing. With copies going both ways, credits come in bunches: on a link of 125 MB/s it saw rates from 18 to 258. So the best rate was one that the path never had, and the limit stayed near 3 MiB.
It also judged the queue by an interval's quickest credit, as CoDel does, and that was often prompt while the mean was 3 ms.

Now an interval has six round trips, the limit begins low, and it rises only by a trial that pays. A trial that fails corrects the best rate.

`beside_saves 32`, with noise, on a quiet host of 32 cores. Old and new ran in turn, and each figure is the median of three runs, with the worst in brackets. Links were shaped by `bench/shaped.sh`.

| Ranks/machines/cores | Slowest 1% alone, ms | Beside saves | Median beside saves | A save, ms |
|---|--:|--:|--:|--:|
| 8/2/4, loopback | 0.16 | 4.1 (26) → 1.2 (1.3) | 1.6 → 0.20 | 51 → 54 |
| 48/6/6, loopback | 0.25 | 6.2 (39) → 3.4 (3.9) | 3.5 → 0.32 | 207 → 185 |
| 16/2/32, loopback | 0.08 | 1.5 (2.4) → 1.2 (1.2) | 0.22 → 0.07 | 65 → 76 |
| 8/2/8, 1 Gbit/s, CUBIC | 0.17 | 7.8 (17) → 2.2 (2.3) | 5.4 → 0.82 | 594 → 585 |
| 8/2/8, 1 Gbit/s, BBR | 0.19 | 7.3 (8.0) → 4.1 (4.4) | 3.8 → 1.1 | 594 → 673 |
| 8/2/8, 10 Gbit/s, CUBIC | 0.17 | 4.2 (4.5) → 1.2 (1.3) | 1.4 → 0.19 | 79 → 78 |

**The target of 5 is missed.** The ratio is 7 to 21, where it was 17 to 43. At 1 Gbit/s one piece takes 0.5 ms, and two are under way in each direction, so the floor is about 2 ms. Elsewhere an epoch can meet a slice of 0.5 ms at each end. Five times 0.17 ms needs pieces and slices of a quarter of that size.
On a host with far more work than cores, the rate is too unsteady for the rule, and the limit drifts up to what it was before.

Long puts are not under this limit, since ranks wait for them.

## Being named slow

The judge already excused a machine that carried half of its own peak, and at least 15 Mbit/s. Copies can fill a queue with less: on links that are all thin, or while captures take the cores. With six hosts at 8 Mbit/s and one saving, that one was named for bandwidth, with both kinds of save.
Copies now excuse a machine's paths at any rate. A link with under a tenth of what the others have carried is still named, or a machine that never finishes a save would never be.

## Restores

Four teams shared a machine, with 64 MiB of noise a rank, at 1 Gbit/s, and each got a spare of its own. One segment takes 0.56 s, and the restores took 2.6 to 3.0 s from the crash. The links' counters showed three causes.

1. **One partner had all four copies.** Scattering by slot would multiply the pairs of losses that destroy a team's save, even where a team fills its machines and has one spare anyway. Scattering by name would fill machines unevenly. So the shift follows from the group's lowest slot on the machine.
2. **A spare within a quarter of the job from the holder could not take the repair,** which is half of all spares. The bytes then crossed twice, one after the other. Letting the restore go first would have left one copy for twice as long. Now the spare takes the copy, and the other one moves afterwards. Small segments keep the old way, since they gain little, and are then fully safe when the restore returns.
3. **Other names' repairs went to the spares too,** and took up to two thirds of their links. They now yield at the receiver.

The holders send repairs too, so those yield at the sender as well. These are 12 teams of 4 ranks of 128 MiB, each over four machines, on 16 hosts at 1 Gbit/s. A segment takes 1.12 s. The figures are seconds from the crash until the last team has restored.

| | On a busy host, two runs | On a quiet one, three runs | Over the limit |
|---|--:|--:|--:|
| Before | 5.9, 6.1 | | 5.4 |
| With the three changes | 3.2, 3.3 | 2.4, 2.6, 2.6 | 2.3 when quiet |
| Yielding at the sender too | | 1.8, 1.9, 1.9 | **1.7** |

The target is 1.5, which the mean of the four teams meets, at 1.4. Starting again takes 0.15 s. The rest is presumably the piece that each repair still has under way, and the copy from the spare's store into the arrays, which begins only when the store has it all.
A team that fills its machines gets one spare, so its limit is that one link.

## The other rows

**A save of ocean fields over a plain put,** by `large_state 64 3 FILE` with 8 ranks on two hosts at 1 Gbit/s, in one run each on a busy host: 0.76 to 0.89 for cs32, and 0.68 to 0.76 for biogeo. The target is 0.7. LZ4 leaves 0.66 and 0.51 of these files, and the capture, of 0.2 to 0.3 s, comes before any byte leaves.

**The large job's recovery from eight crashes** needs its 138 machines, and was not measured.
