# Compressing the data of epochs

**Problem.** On dense machines the tunnel and the kernel spend about 7 ns on each byte of a strip, and the bare program ran 1.46 times as fast with 55% of the bytes.

A link now codes each large operation with [the code of saves](cost-of-a-save.md#the-code), in place of its copy from the outbox. The receiving link restores the record before anybody sees it, so epochs, leases and resending know nothing of it.
A frame mixes fields whose rows differ in length, and the code needs one length, so it works on operations.

## When it is on

| Option | Why not, or why |
|---|---|
| Always | Coding takes about 1 ns for each byte, which is a fifth of a step on loopback |
| While the link's queue is long | The slowest machine sets the pace, and its links are then seldom full |
| Each link times its own traffic with and without | What it saves is another machine's time, and runs differ by a tenth anyway |
| **While the saved bytes would take longer on the path than coding takes** | Chosen, and the only one built |

The path's rate is TCP's own measure. On the pod its median sample was 59 MB/s, and 99% were under 156. On a crowded loopback eight samples ranged from 259 to 6,236, so a link goes by the highest.
A path that lets bursts pass faster than its mean rate counts as fast.

## The gain

The pod and the turns are those of [rounds](rounds.md#where-a-steps-time-goes), with late unlocks. For the noisy rows, each tracer started with a random part of 10⁻⁴, in a trial build.

| | Steps a second | Over the bound's, which sends plain bytes | Bytes sent | Engines in user mode; all, µs for a step |
|---|--:|--:|--:|--:|
| Without | 650, 792, 742 | 61, 76, 69% | 100% | 132; 1,799 |
| The example's own fields, one run of 100 steps | 1,225 | **116%** | 27% | 183; 1,176 |
| With noise | 762, 645, 731 | 72, 61, 68% | 82 to 92% | 236; 1,798 |

On another pod, in one run, the example's fields gave 687, against 382 without and 750 for the bound.

**The example flatters the code,** and most of all in its first steps. With noise, links paused for much of the time, and what they saved only paid for the coding. So the target of 100% on noisy data is missed, at least for noise as strong as this.
Data that shrinks to 60% should lie between the two, and was not tried. Nor were gets and messages, which are not compressed.
