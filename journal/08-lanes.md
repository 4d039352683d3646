# Same-machine messages go round the engine

**Problem.** ROMS on one machine took 19 s where MPICH took 8.5 s, and a four-rank allreduce on one busy host took anything from 4 to 40 µs against 1. Every message went through
the engine, which must then have a core at the same moment as both ranks. With a rank on each core it never does.

| Option | Why not, or why |
|---|---|
| Senders write to the receiver's inbox | Many writers need a claim, and a sender that stops between claim and commit blocks everyone behind it |
| A queue for each pair | 16,256 queues on a node of 128 ranks |
| **32 single-writer lanes in each mailbox, claimed at first use; the engine for the rest** | Chosen |

A lane never makes its sender wait. A long message or a full lane takes the engine's way, and the sender returns to the lane only when the receiver has counted all such detours. The receiver looks at
its inbox first and reads the lanes first, so it has every message of a dead rank before the news of the death. The engine did not change.

Median µs in each of three alternating runs on 8 cores of a host at load 93. The runs overlap in several rows, but lanes have the best run, or tie, in each:

| | Through the engine | Lanes |
|---|---|---|
| Round trip, one machine | 16.7, 1.8, 1.9 | 1.4, 1.4, 1.3 |
| Allreduce, 4 ranks | 33, 4.8, 4.2 | 2.4, 19, 2.5 |
| Barrier, 8 ranks on 4 machines | 268, 637, 181 | 146, 225, 146 |
| Barrier, 8 ranks on one | 108, 38, 38 | 15, 59, 24 |
| Allreduce, 8 ranks on 2 machines | 431, 189, 83 | 70, 181, 83 |
