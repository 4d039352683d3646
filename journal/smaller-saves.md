# Smaller saves

**Problem.** In [the storm](storm.md), saves took 17% of the rate. A rank saves 2.8 MB every 20 s, which adds a quarter to the bytes of its strips, and on those machines bytes set the pace.

The ensemble's state at steps 40 to 280 or 390, in pieces of 64 KiB, on one busy core:

| Code | Size | ns for each byte, to encode |
|---|--:|--:|
| Bytes sorted by their place in the word, then LZ4 | 0.49 to 0.55 | 0.5 |
| Third differences of the words, and then the same | 0.22 to 0.28 | 0.7 |
| The same with Zstandard at level 1 | 0.18 to 0.26 | 1.4 |
| **Third differences without their leading zero bytes** | 0.24 to 0.38 | 0.2, and as much to decode |

We chose the last, which [a tighter one](cost-of-a-save.md#the-code) has since replaced. Most of the gain is in the differences, which neither library takes. At 4 GB/s it needs no switch for fast networks, and it adds no dependency.
Parity would save memory but no bytes on the wire, and the interval is the user's choice.

**This model flatters it.** Its 82 tracer layers lie side by side and differ smoothly. After 3,000 steps the size is 0.43, and the sea's elevation alone gives 0.59 to 0.68. We have not tried a real model's fields.
Noise is turned down after a sample of 2 KiB, and then costs one more copy.

It applies to the transfers that take turns on a link: saves in the background, repairs and restores. Copies in memory and on disk are plain.

**The gain.** Sixteen two-core machines with 128 ranks each, in runs of 40 s taken in turn:

| Steps a second | First run | Second run |
|---|--:|--:|
| No saves | 760 | 803 |
| Plain saves | 633 | 617 |
| Compressed saves | 683 | 633 |

That is 3 to 8%, where we had expected 10. Such short runs hold only each machine's first two saves, which also pay for fresh memory. [On loopback](checks/smaller-saves.md) no cost was seen on calm cores.
