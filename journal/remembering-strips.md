# Predicting a strip from its own past

## The problem

With `--noise` the dense job ran at [64 to 84% of the bare program](dense-step.md#the-result), where the target is over 100%. The code in space cannot shrink such strips, and a byte costs about 7 ns of a core on those machines.

**The questions for real machines:** what does a code in time gain, with and without noise, beside the bound and the code in space? What do the offers' meetings cost, apart from the saves?

## How much past

We had guessed that the last step would save a third. It does, but each further step saves more: the noise is rough in space, and moves smoothly in time. This is the share that is left of all strips of one domain, in the middle of 400 steps, with the best order up to the one named.

| Past versions | 1 | 2 | 3 | 4 | **5** | 6 | 8 |
|---|--:|--:|--:|--:|--:|--:|--:|
| With noise, in whole bytes for each 8 words | 65% | 54% | 45% | 38% | **30%** | 25% | 16% |
| In bits for each 32 words | 59% | 49% | 42% | 34% | 28% | 23% | 17% |
| Without noise, in whole bytes | 56% | 45% | 35% | 26% | **19%** | 15% | 14% |

Each version is a cold read at both ends, and 31 MB on a dense machine. By arithmetic the sixth only pays for itself, so there are five; no other number was timed. One fixed order leaves 30.8%, so nothing chooses among orders, and whole bytes keep the loop short.
**The example flatters this code too.** Its tracers change by well under 1% in a step. A model that sends less often, or adds noise in each step, gains less. Numbers of four bytes were not tried.

## Which strip is the last one

| Option | Verdict |
|---|---|
| The same place in the window | A halo has two places for each strip, in turn. That would double the memory, and the time between two versions |
| The same place in the epoch | Fields that each have an epoch or a window would share one series |
| **The likest of eight sampled words, among those of that length, origin and target** | Chosen. Random data never resembles anything, so it takes no memory and is never coded. A series has one operation between two syncs, so fields that start alike stay apart |

The sender names the series in each record, so the receiver knows nothing of this rule. A link acts on records once each and in order, but may come back to one when its lease has run out. So decoding a series' last record again gives the same bytes.
A target with thousands of origins could be made to keep gigabytes. So each frame says whether its machine has room for another series.

## The gain

One pod of 16 machines with two cores and 128 ranks each. The runs had 100 steps, with meetings and no save. A rate is the median second, and a share is of the mean of the bound's runs before and after the turn.

| | Steps a second | Over the bound's, % | KB for a step | µs for a step |
|---|--:|--:|--:|--:|
| The bound | 639, 555, 740, 865 | | 131 | 1,560 to 1,780 |
| Noise, with the code in space | 511, 510, 583 | 86, 79, 73 | 133 | 1,860 to 2,090 |
| **Noise, with series** | 607, 723, 720 | **102, 112, 90** | 53 | 1,550 to 1,610 |
| Smooth, with the code in space | 737, 886, 950 | 123, 137, 118 | 36 | 1,300 to 1,420 |
| Smooth, with series first | 656, 754, 857 | 110, 116, 107 | 31 | 1,330 to 1,500 |

**Series first lost a tenth on smooth data,** although they sent less. The slowest machine waits for its memory. So the code in space now goes first, and keeps whatever it halves: 1,011 against 992 steps a second, in one run each.
With tiles of 440 cells and four ranks on one core, a step went from 43.4, 40.0 and 41.1 ms of a core to 37.4, 37.0 and 36.8, beside the bound's 33.4 to 34.9.

A second pod ran `06ca4b4a`. The hypervisor took up to half of one of its machines.

| | Steps a second | Over the bound's, % | Slowest 1% of epochs, ms |
|---|--:|--:|--:|
| *200 steps and default settings, so with a save after 8 s* | | | |
| The bound | 984, 844, 922, 664 | | |
| Without compression | 681, 646, 528 | **75, 73, 67** | 240, 286, 286 |
| With it | 878, 927, 703 | 96, 105, 89 | 202, 170, 286 |
| With it, and noise | 786, 657, 584 | **86, 74, 74** | 202, 240, 286 |
| *100 steps and no save* | | | |
| The bound | 664, 817, 830, 460 | | |
| With compression and noise | 691, 486, 701 | **93, 59, 109** | 286, 286, 340 |

**So the targets of 85%, of 100% with noise, and of 120 ms are still missed.** Between saves, the noisy job is about level with the bound: the median of six turns is 97%.

## The meetings were not the cost

We had meant to begin a vote at one offer and read it at a later one. Runs with meetings and no save did 591 and 533 steps a second, and runs without any offer 564 and 542. The meetings took 0.1 to 0.3 packets and under 100 µs for a step, so that was not built.

What had looked like their cost is the first save. It comes after 8 s, since its cost is guessed as if each rank had a core and a link to itself. With noise it takes about 12 s of each machine's cores, and nearly halves the rate for 10 s. In runs of 35 s that decides the median second.

## What failed

| Trial | Result |
|---|---|
| [Reading a line only once while it stays the same](paths/still-lines.patch), as land's does | 0 to 24% slower in nine pairs of runs on one host |
| Fetching 8 lines ahead, as at first | 0.42, 0.44 and 0.34 ns for a byte, against 0.33, 0.35 and 0.26 for 24, which ships. With 48 it is the same as with 24 |
| A beat of one round or of six, with noise | 551, 793 and 485, and 636, 735 and 705, against 691, 486 and 701 for three |

## What stands in the way

These are from profiles of the first pod's slowest machine, in units of the time of the tracers' sweep, which is the same code in all.

| | The bound | Without compression | With noise and series |
|---|--:|--:|--:|
| The model | 1.34 | 1.37 | 1.34 |
| The tunnel | 1.15 | 1.18 | 0.61 |
| The kernel, in the program and the workers | 0.53 | 0.69 | 0.45 |
| The MPI and C libraries, in the program | 0.16 | 0.29 | 0.26 |
| The workers in user mode | | 0.25 | 0.51, of which series 0.33 |
| The tick and the heartbeats | | 0.20 | 0.15 |
| The guest kernel's page scanner | 0.03 | 0.18 | 0.05 |
| **All** | **3.2** | **4.2** | **3.4** |

- **For 85%, 0.4 must go, and no part has that.** Sending from the outbox and receiving into the window could save 0.1 at most.
- **The tick is diffuse too.** On one host, looking at each rank in `/proc` was a fifth of it, and following the attempts a tenth. Looking less often would delay the news of a freeze, for 1% of a step.
- **A series waits for memory.** Huge pages made it a quarter faster on one host, which would be 2% of a step. That needs an allocator of its own, and was not built.
- **An epoch's tail is a step of the slowest machine,** [as before](rounds.md#what-stands-in-the-way). It was 170 ms at 1,000 steps a second.

## What it costs elsewhere

This and [late unlocks](late-unlocks.md) ran in turn with the code before them, on a host of 32 cores. In five turns the medians' ratios were 0.98 for the halo, 0.97 for the ensemble, 1.07 for `lock-put`, 1.03 for `bulk-puts`, and 0.86 for the ensemble with four ranks to a core.
The example then kept two sets of strips even where it unlocks at once. With one set, ten more turns gave 0.95 for the halo, and 1.01 and 0.99 for the two ensembles. Runs of one row differed by a third, so we cannot say that the second set was the cause, nor would a cost of 2% show.
In twelve profiles of the halo and the ensemble on loopback, no link coded anything. Random data on a slow link costs eight loads and up to 32 comparisons of samples for each operation, which was not timed.
