# What a dense step costs, and why

## The problem

After [rounds](rounds.md), a tile's step on a dense machine cost 1,790 µs of a core, and the bare program's 1,284. A third of the difference had no explanation.

Later entries follow up its leads: [a code that remembers](remembering-strips.md), and [late unlocks](late-unlocks.md).

## Questions for real machines

Each was written down before it was put to the pod, which has 16 machines of two cores.

1. In which functions, interrupts and page faults do the 500 µs go? Why does the hypervisor take more from our machines? What does the code that shipped do there?
2. Is the tunnel's extra cost one of scheduling, of packets, or of how often it is woken? What do huge pages, another congestion control, longer gaps between sends, and two steps for each exchange gain?
3. What do the meetings and saves of the example on teams cost? Where do 16 machines of one core, with four ranks each, stand? That took a second pod for a quarter of an hour.
4. What does the final code reach, in three turns?

The pod's slowest machine was always busy, and lost a fifth of its time to the hypervisor. The bound did 640 to 1,050 steps a second in the course of 90 minutes, and like runs differed by 5% or more. **So a single run below proves no gain of under 5%.** Counts of packets, switches and faults are steadier.

## Where the 500 µs went

These are the earlier example and the code with plain rounds, in µs for a tile's step, as a mean of all machines. The shares within a process are from `perf`.

| | The bound | Tidelock | More | Of which |
|---|--:|--:|--:|---|
| Steps a second | 1,021 | 728 | | |
| The program in user mode | 576 | 650 | 74 | The library takes 55 beside its copy, in no one function. Packing into a cold buffer takes 15 more. The arithmetic is the same, 521 against 518 |
| The program in the kernel | 166 | 134 | -32 | The bound's own sending is here. Most of ours is interrupts |
| The engine in user mode | | 135 | 135 | Two copies 44, the workers' logic 70, the tick 21 |
| The engine in the kernel | | 185 | 185 | Copies, fresh pages and checksums 66, the tick 27, page faults about 20, and the rest wake-ups and interrupts |
| The tunnel, and other work | 629 | 806 | 177 | See below. The kernel's page scanner has 17 |
| **All** | **1,373** | **1,910** | **537** | |
| Taken by the hypervisor | 209 | 181 | | |

- **The tunnel's extra cost is mostly a result of our lower rate.** Its interrupts came 1,340 to 1,400 times a second, at any rate from 730 to 1,020. Over four runs its time fits 0.38 of a core, plus 270 µs for each step. A steady trickle of packets keeps it waking as often as it can.
- **The hypervisor takes no more from us.** It took the same few machines' time from both programs, 370 to 450 µs for a step on the slowest. The earlier pod's bad runs were probably chance. This time the bound met them too.
- **Seven page faults in each step were our own doing,** but not of fresh pages. These machines start everything with `oom_score_adj` at 1000. So every 2.5 s the engine dropped its windows' pages, to come after a rank when memory runs out, and it came first all the same.

## What ships

| Change | By itself |
|---|---|
| **Bursts.** While either end of a link is behind, its bulk leaves in every third round | Without offers: 700 against 654 steps a second, 3.3 against 3.6 packets, and 18.6 against 21.1 switches, in one run each. With a fixed beat of 24 ms, six runs did 744 to 799, and five without it 693 to 752 |
| A link may queue for four beats longer, and apply input for one more | A part of the above. Two runs without it did 720 and 738, since acknowledgments came too late for the limit of 50 ms |
| The tick leaves a due answer to the burst | A part of the above. One run without it did 750 |
| **Meetings stay within rounds.** Once a second most ranks waited in a collective, so their worker left its rounds, and all polled | 3.6 against 4.4 packets, and 23 against 31 switches. Two runs did 682 and 625, against 661 and 668, so the gain in rate is not proven |
| Rounds go on while a quarter of the ranks wait, and not only half | 710 and 691 against those 682 and 625, and 20 switches |
| The engine keeps its windows' pages if they are few, and dropping them would not put it behind any rank | 0.2 faults for 5 to 7. That is about 1% of a step |

Three rules were weighed for when to hold bulk back.

- **A beat of a sixth of the time between two waits.** Meetings halve that time, so the beat would not start. With a third, a job that waits for the network lengthens its own waits, and so its beat.
- **Always.** It gained no more than the next rule (643 against 661), and would delay jobs with idle cores.
- **While a quarter of a core's ranks are ready, at either end.** Chosen. A delay that empties that queue ends itself. It takes a byte in the frame, since the machine that sets the pace gains as much from bursts that come in.

A link without bulk is never held, so a queue's round trips to other machines take as long as before. Nor is one with the engine's own records, since the limit on copies under way is sized by their round trip.

## The result

The example on teams ran 128 members with default settings, so each run has its meetings and a first save. A rate is the median second. A share is of the mean of the bound's runs before and after the turn.
The first sitting had 150 steps. The second had 200, the final code and the [limit on copies](copies-beside-epochs.md), and a pod that the hypervisor disturbed more.

| | Steps a second | Over the bound's, % | Goodput over it, % | µs for a step | Slowest 1% of epochs, ms |
|---|--:|--:|--:|--:|--:|
| The bound | 934, 797, 923, 751 | | | 1,460 to 1,590 | |
| Plain rounds, without compression | 580, 580, 580 | 67, 67, 69 | 64, 65, 69 | 2,220 to 2,270 | 240, 285, 240 |
| **Now, without compression** | 722, 619, 665 | **83, 72, 79** | 80, 69, 76 | 1,790 to 1,970 | 202, 240, 240 |
| With it | 814, 935, 963 | 94, 109, 115 | 91, 100, 104 | | 202, 169, 169 |
| With it, and `--noise` | 425, 377, 626 | **49, 44, 75** | 49, 46, 71 | | 339, 339, 285 |
| *The second sitting* | | | | | |
| The bound | 645, 651, 640, 792 | | | 1,480 to 1,680 | |
| **Without compression** | 407, 556, 541 | **63, 86, 76** | 60, 83, 76 | 1,990 to 2,300 | 404, 285, 339 |
| With it | 585, 872, 766 | 90, 135, 107 | 91, 129, 106 | | 285, 202, 240 |
| With it, and `--noise` | 416, 542, 533 | **64, 84, 74** | 60, 82, 73 | | 404, 285, 285 |

**The targets of 85%, of 100% with noise, and of 120 ms are all missed.** The 86% is beside two poor runs of the bound. The row of plain rounds is an earlier build, whose saves differ in other ways too.
The second sitting sent 4.3 to 5.0 packets for a step without compression, and the first 3.7 to 3.8. We did not find out how much of that is the slower pod, and how much the copies, which no longer wait for the beat.
With noise, the one save sends 400 MB from each machine, and fills twice that of fresh memory. The engines' time in the kernel then doubles, and in three runs the hypervisor took about half of the slowest machine, so fresh pages may matter there. A longer run spreads that cost.

## What stands in the way

- **The engine's 300 µs are diffuse.** Beside the copies, which TCP needs too but for 44 µs, no function has more than 20. The ranks' library is the same. A tile sweeps the caches clean, so all of it runs cold. Sending from the outbox would only move the cold read into the kernel.
- **Saves and meetings.** Without offers the same build did 700, and with them 661, in the 6 s that have the first save. A meeting's four stages cost about 0.3 packets for a step, since half of them go to machines that get no strips. A vote that is begun at one offer and read at a later one would not stop the ranks, and is the next thing to try.
- **The tick takes 2 to 3% of a dense machine,** and about half of that reads files in `/proc` for each rank.
- **The example's noise cannot be compressed.** It is as large as the values themselves, so only signs and exponents repeat. No code that sees one strip can save a fifth, and the bound gains only 1.46 times from 45%. A code that remembers the last step might save a third, for two more cold copies at each end. It was not built.
- **The slowest 1% of epochs** is still a rank's wait for its turn on the slowest machine, where 64 ranks take 2.6 ms each. Only unfair turns, or a second wake-up that does no work, would hide that.
- **With four ranks on one core, answers double the packets:** 7.1 to 7.6 for a step, against the bound's 3.7. There is no later strip for an answer to ride on, since its origin waits for it.

## Steps in pairs

Colour the tiles as a chessboard. If the black ones wait for two steps' strips, they can take two steps at once, and then so can the white ones. The strips are the same, but there are half as many epochs, and the second step finds its tile in the cache.

The bound gains 13% from that, with `--pairs`: 1,159 against 1,010 and 1,026, in one run. **So the ratios above are about 12% lower against the tuned bound.**
[The example with pairs](paths/steps-in-pairs.patch) saved 70 to 120 µs for a step. Its rate changed by +4, +5, +1, +4, -8 and +2% in six trials, and its slowest 1% of epochs rose to 285 to 400 ms. Only half of the ranks have work at a time, and a pair overflows the outbox.
It would also halve the rate of ranks that have their own cores, so the example would need to choose. It does not ship. The patch handles no failed epoch.

## Four ranks on one core

The hypervisor took up to half of one machine here, and more from minute to minute than the variants differ. These are steps a second in three turns, without compression.

| The bound | The example | With late unlocks | With those, and pairs |
|--:|--:|--:|--:|
| 182, 229, 280 | 102, 141, 190 | 117, 191, 189 | 143, 222, 166 |
| | **56, 62, 68%** | 64, 83, 68% | 79, 97, 59% |
| 1,640 to 1,770 µs for a step | 2,560 to 2,860 | 2,440 to 2,820 | 2,140 to 2,440 |

Late unlocks and pairs look worth building for this layout, where they are not for the dense one. Rounds with four ranks did 88 and 109 beside a bound of 246, and saved only half a packet.

## What failed

| Trial | Result |
|---|---|
| Huge pages for the ranks' heaps, by glibc's tunable | The same time in user mode. We did not check how much of a tile got them |
| Reno in place of BBR, which paces | No gain without bursts, for us or the bound. With them it was within the noise |
| Beats on a clock that all machines share | 799, 744 and 791, against 791, 795 and 784 on each machine's own |
| Beats of 8, 16, 32 and 40 ms | 576, 683, 775 and 763. The first met a bad minute |
| Reading the links only on the beat | 0.1 to 0.3 fewer packets, the same rate, and a median epoch of 84 ms for 60 |
| Holding small records for the beat too | 693 against 682 |
| A higher threshold for trimming the engine's heap | The faults stayed. We had guessed wrongly that they came from frames |
| A bound that yields after each step, as ranks do | It lost nothing, so the tunnel's cost is not one of scheduling |

## What it costs elsewhere

An idle host of 32 cores ran eight rows seven times in turn: before the bursts and with compression taken out, and with both. The meetings' change and the quarter came later.
The medians' ratios were 1.00 for `lock-put` and `bulk-puts`, 1.05 to 1.12 for three rows with four ranks to a core, 1.03 and 1.19 for the example at 16/4 without and with noise, and 1.00 at 512/4 on eight cores.
Runs of one row differed by 15 to 60%, so no cost shows, and one of 2% would not. On loopback a link never codes, and only asks TCP for its rate in each tick.
