# Independent workloads

Do the benchmark's gains hold for programs that were not written beside it? The three in `bench/independent` were written from a survey of users' codes, before their author had seen the benchmark or its figures. They were not changed after the first timing, except for formatting.
They set no assertion, info key or error handler.

**Only the scattered updates reach twice the better peer across machines. Halos are level with it, and the hot queue gains a tenth. On one machine with a core for each rank, Open MPI wins all three.**

## The runs

`turns.py` ran on an idle virtual machine with 32 AMD EPYC cores, with the library of `26639b51` and the workloads of `de125dea`. The peers were conda-forge's MPICH 5 and Open MPI 5, configured by `bench/driver`.
Each of three turns had new seeds, and every run that ended had the right answer. A layout is ranks/machines/cores. Times are milliseconds, and MPICH's are of its best configuration.

| Workload | Layout | Tidelock | MPICH | Open MPI |
|---|---|---|---|---|
| Halos | 16/4/16 | 164, 173, 148 | 169, 173, 156 | 509, 508, 451 |
| | 16/1/16 | 66, 39, 45 | 50, 37, 35 | 31, 24, 30 |
| | 32/1/8 | 240, 245, 181 | 1,832, 3,073, 1,424 | 238, 249, 207 |
| | 32/4/8 | 303, 393, 413 | over 15 s with OFI, polling or with a thread | not reached |
| Queue | 16/4/16 | 496, 492, 449 | 994, 1,069, 1,094 | 571, 554, 545 |
| | 16/1/16 | 47, 43, 45 | 78, 76, 75 | 33, 33, 33 |
| | 32/1/8 | 73, 74, 71 | 617, 532, 422 | 383, 374, 375 |
| Scatter | 16/4/16 | 49, 51, 51 | 167, 163, 161 | left out |
| | 16/1/16 | 24, 27, 24 | 242, 262, 235 | 15, 15, 15 |
| | 32/1/8 | 83, 95, 80 | 741, 993, 708 | 184, 113, 155 |

- MPICH's timeouts used up the time for 32/4/8, so that layout has no ratio.
- Two configurations were left out after one trial at 4/2/4 on a busy host. Open MPI's scatter took 7.4 s against MPICH's 0.14 s. MPICH with UCX and a progress thread was its slowest for halos and the queue, and next to slowest for scatter.
- The runs are short and have no warm-up, so first connections and page faults count for every runtime.

The counts below are of edited copies, twice each unless stated, on four cores of a busy host. Packets are those of the job's own loopback interface. Crowding changes how many requests share a packet.

## The queue: 1.1, where the benchmark has 6.3

**The ratio measures something else.** In the benchmark only the ranks of other machines draw. Here all do, and under Open MPI rank 0 drew **all 40,000 tickets** in both counted runs. It does not seem to serve others while it draws.
So the peer's 554 ms is about one core doing the 512 ms of work alone. Tidelock shares the tickets out, at 2,067 to 3,109 for each rank. Against MPICH it gains 2.2.

**But 16 ranks on Tidelock are hardly faster than that one.** A task takes 13 µs and a draw about 180 µs, for 81,000 draws a second where the benchmark has 153,000.

| Change, at 16/4/4 | Packets for 40,000 draws |
|---|--:|
| None | 29,167 and 30,235 |
| An exclusive lock, as in the benchmark | 26,062 and 29,391 |
| An error handler, as in the benchmark | 28,173 and 29,170 |
| `mpix_assert_no_outside_news` | 13,615 and 13,578 |
| Rank 0's machine does not draw | 35,026 and 35,762 |

Half of the packets are thus the [lease's question](../docs/internals/protocol.md#when-a-clock-stands-still), and a shared lock does not avoid it. The guess that the lock's kind or the handler explains the gap was wrong.
The ranks of rank 0's machine draw hardly more than the others, though they need no network. They probably wait behind remote epochs that wait for an echo, and take the cores that the benchmark leaves to that engine. Neither was confirmed: on four cores, idling them made the run slower.

## Halos: 1.0, where the benchmark has 2.6

- **The window is the program's own array.** The benchmark has 1.5 for that, and 1.3 with computing. Epochs within a machine then need the engine. At 4/1/4 the job was preempted or yielded 26,000 and 32,000 times, against 600 and 900 with `MPI_Win_allocate`, and took 110 and 115 ms against 32 and 30. In one profile the engine's worker had 31% of the samples. That also fits the loss on one machine.
- **Each epoch has one put,** of 0.5 KiB in ten exchanges of eleven and otherwise of 15 KiB. The benchmark has 1 to 8 puts to an epoch, which Tidelock sends together.
- **The ranks move in step.** An exchange is four epochs in turn, a barrier and a lock on oneself. It takes 370 µs, of which about 36 are work. The benchmark's `halo` never waits for another rank.

The assertion would save little here: 23,612 and 20,856 packets, against 24,443 and 22,847, for 14,080 remote epochs and 440 barriers. The shares of the last two causes were not measured.

## Scatter: 3.2, where the benchmark has 2.5

About 77,000 remote accumulates took 3,200 packets in one count, since a batch travels together. The benchmark flushes after four calls, and this program after 64 on average.

## What stands in the way

- Epochs on a program's own arrays within a machine go through the engine.
- An atomic under a lock pays for the lease's question, even if the lock is shared.
- On one machine, Tidelock spends 13 ms in MPI for each rank of the queue and of the scatter, against Open MPI's 1 and 4 ms. That was not profiled.
