# Answers that ride on later strips

## The problem

On 16 machines of one core with four ranks each, the example ran at [56 to 68% of the bare program](dense-step.md#four-ranks-on-one-core). Each strip had an answer in a packet of its own, and a rank waited for its answers before it computed.

**The question for real machines:** what do late unlocks and waiting answers gain, each by itself, with 4 and with 64 ranks to a core?

## The options

| Option | Verdict |
|---|---|
| One window, and the unlocks collected after computing | The next strips need these answers, so nothing comes that an answer could ride on. If both neighbours hold theirs, each waits for a timer. [An earlier trial](short-steps.md#what-failed) lost a third that way |
| **A window for even steps and one for odd** | Chosen. A step's unlocks are collected after the next step's have begun. Each answer can then ride on a strip that its rank must wait for anyway |
| The library guesses that a program collects late | A wrong guess costs 40 ms. So the program says it, with `mpix_late_unlocks` |

An answer that may wait is appended to its link, and no turn is bound to send it. The next record takes it along, or else the second tick. Failures, and epochs that came in pieces, are answered at once.

**The offer had to move.** A failed epoch is written again only when its rank collects it. If that rank sat in an offer's meeting, the neighbour that lacks the strip would never come to the meeting. So the order is: begin this step's epochs, collect the last step's, offer, receive, compute. A rank that waits for strips also looks for a failure of this step's epochs.

## What each part gains

The model's own fields, without compression. The costs are medians of three turns on one pod. All variants had two windows.

| | Steps a second | µs for a step | Packets | Switches |
|---|--:|--:|--:|--:|
| Unlocks at once | 202, 185, 163 | 2,790 | 9.8 | 68 |
| Late | 205, 175, 186 | 2,610 | 9.4 | 61 |
| Late, and answers wait | 182, 154, 193 | 2,580 | 7.8 | 55 |
| The same without offers | 190, 190, 221 | 2,500 | 7.2 | 52 |
| The bound | 241, 273, 246 | 1,820 | 5.9 | 35 |

Those turns prove the packets, and no gain in rate. Seven later pairs gave +3 to +28%. Then the code that ships ran five turns of 700 steps, with default settings. A share is of the mean of the bound's runs before and after the turn.

| | Steps a second | Over the bound's, % | µs for a step | Packets | Slowest 1% of epochs, ms |
|---|--:|--:|--:|--:|--:|
| The bound | 312, 322, 342, 240, 262, 232 | | 1,670 to 1,980 | 4.8 to 6.0 | |
| With the hint refused | 179, 231, 230, 148, 138 | 56, 70, 79, 59, 56 | 2,570 to 3,220 | 8.1 to 10.8 | 36 to 51 |
| **Late** | 225, 271, 304, 215, 222 | **71, 82, 104, 86, 90** | 2,190 to 2,530 | 5.6 to 7.2 | 51 to 101 |
| With compression, and `--noise` | 359, 318, 369, 331, 188 | 113, 96, 127, 132, 76 | 1,790 to 2,460 | 4.1 to 6.6 | 36 to 120 |

**The mean is 87%, so the target of 90% is still missed.** The hypervisor took up to half of one machine, and the 104% is beside a poor run of the bound. The first table's gain is smaller than this one's, and we do not know why. An epoch now lasts a step, which is what the last column shows.

## Where it is not used

| Layout | Measured | So |
|---|---|---|
| 64 ranks to a core | 433 against 552 steps a second, in one run, and 1.6 s for the slowest 1% of epochs, which then hold the meetings. Answers ride in [rounds](rounds.md) anyway | A machine refuses the hint from eight ranks to a core |
| One host | 365 against 372, in one run | It refuses the hint, so `make bench` runs as before |
| Tiles of 440 cells, with four ranks to a core | 13, 14 and 15 steps a second, both ways | The example asks only for epochs of up to 128 KiB |

Where any rank is refused, the group keeps one window, so a restart makes no second one.

## What failed

Each had three turns with late unlocks, beside 171, 199 and 191 steps a second for what ships. None changed the processor time by more than the turns differ.

| Trial | Steps a second |
|---|--:|
| Rounds with four ranks | 215, 177, 189 |
| The worker sleeps after each turn, with ordinary precedence | 243, 170, 196 |
| It is always the next to run | 222, 203, 188 |

## What stands in the way

A step costs 430 to 550 µs more than the bound's. In a profile of one machine, the worker had 7.3% of the core, and the ranks' library and kernel 3.5%, where the bound's kernel had 3.6%. The tunnel took 20% against 17%, at four fifths of the rate. No function of ours had over 0.7%.
