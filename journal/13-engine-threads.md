# One engine thread, and no core for it

**Problem.** On 32 cores the ensemble ran at 0.77 of MPICH, halo was no faster than on 8, and the worst rank of the short reads got 1 to 7% of the mean. With all ranks on one machine the ensemble was 1.7 times faster, so the engine was the cause.
There were three faults in one: the engine yields to a rank that then computes, and the whole machine waits; a busy engine never yields; and one thread has only so much time.

Trials on a busy host, 16 cores and 64 ranks unless stated, in thousands of operations a second:

| Option | Result |
|---|---|
| Ranks on the engine's core sleep instead of yielding (8 cores) | No gain; barrier fell from 34 to 18 |
| A second thread makes the send calls (`paths/sending-thread.patch`) | Halo 687 to 706; ensemble 195 to 161. Sends are a third of the engine's time, yet the hand-over ate the gain |
| Threads that also read | Not built: the engine would read every byte from another core ([11](11-large-copies.md)) |
| A waiting rank moves the engine to its core, if the engine's processor time stands still | Halo 513 to 251. That clock seems not to advance while another process runs, so running engines were moved |
| **The same, if the engine says that it yielded 100 µs ago** | On the idle host with 32 cores, the ensemble at 32 ranks went from 187–243 to 278–290. At 50 µs halo lost 16%, at 100 µs 8% |
| A busy engine yields every 50 µs | Worst reader 5% to 81%; halo 706 to 573 |
| **It yields at every fourth turn** | Worst reader 14% to 80%; halo 423 to 408 |

Both bold rows ship. On the idle host, five alternating runs on 32 cores, the median with its range (the new side still had the streaming copies of 11):

| | Before | After | Worst rank before, % | After |
|---|---|---|---|---|
| Ensemble, 32 ranks | 213 (196–227) | 261 (241–270) | 91 to 100 | 98 to 100 |
| Ensemble, 128 ranks | 164 (142–171) | 182 (168–186) | 53 to 100 | 100 |
| Reads, 128 ranks | 608 (574–613) | 599 (584–628) | 5 to 8 | 91 to 95 |
| Halo, 128 ranks | 482 (459–504) | 433 (389–458) | 33 to 41 | 75 to 85 |

So halo pays a tenth for no rank being starved. An ensemble advances at the pace of its slowest rank, so that is the right side of the trade.

Since replaced by [a worker on each core](workers.md).

**What is left.** One thread still carries a machine's bytes: about 110,000 halo strips a second out, and as many in. The lab's 2 million a second over 32 nodes is 62,500 a node, which fits; 10 million does not. The profile is flat
(a fifth scattering columns, over half in TCP), so only several engines a machine, each with its own targets and streams, would lift it. That was not built.
