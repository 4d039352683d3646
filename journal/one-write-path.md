# One function records every write to a window

## The problem

Three things write to a window: the engine's operations, local ranks through a gate, and restores. Each told the ledger in its own way. Operations also told overlapping windows, gate logs did not, and restores told nobody. So [a rollback undid a restore](bugs/second_window.md), and gates of overlapping windows had to be closed to all writes. Mirrors and incremental checkpoints would have needed three more hooks each.

## What was built

`Server::record_write` takes a target, the holder's account or none, and a run. It is inline: the ledger's append as before, and one test of whether the target overlaps another or has [digests](report-digests.md). All else is in `writes.cpp`. `prepare_write` is its other half, for what must happen before the engine writes.

**Restores.** A checkpoint store writes under its own mutex, which has the same place in the lock order as the server's.

| Option | Verdict |
|---|---|
| Call the server for each piece | It needs a new lock order or a queue between the two, and makes epochs wait for checkpoints |
| Record the whole window when the restore's `Repair` arrives | Built. The owner holds the exclusive lock throughout, a restore replaces every byte, and the checkpoint code needs no change |

A restore that fails halfway is therefore not recorded. Its bytes count as plain stores, and spoil the reports of overlapping windows, which is the safe side. A mirror will have to copy the window again after such a failure.

**Gates of overlapping windows.** Two gates' logs have no common order, but one gate's log and the engine's writes do. So the window through which the engine last wrote may take writes in its gate, while no window over those bytes has unsaved ones. Before the engine writes through another, it shuts that gate and reads its log through `record_write`.

| Not built | Why |
|---|---|
| Stamp each log entry from a counter that the windows share | Alternating writers would be fast too, but every gate entry grows, and a merge by stamps needs all the gates shut |

## Measurements

Two ranks on three cores of a busy host, before (`368f791`) and after, in turns. Each run gives its best batch of 200 in 0.3 s, and the table has the median of five runs, in µs. Runs of one build differ by up to a third.

| | One machine, before | after | Two machines, before | after |
|---|---|---|---|---|
| Lock, put of 8 bytes, unlock | 0.097 | 0.078 | 11.9 | 12.5 |
| Fetch-and-add, flush | 0.060 | 0.050 | 11.8 | 12.4 |
| Lock, 64 puts, unlock | 2.65 | 2.68 | 23.1 | 25.3 |
| Overlapping: lock, put, unlock | 3.40 | 0.078 | 12.6 | 12.8 |
| Overlapping: fetch-and-add, flush | 3.23 | 0.050 | 12.6 | 12.4 |
| Overlapping: put of 4 MiB | 568 | 91 | 930 | 887 |
| Overlapping, alternating between the two | 3.26 | 3.59 | 12.3 | 12.5 |

The figures for two machines are too noisy to show a few percent, so the server was also timed alone, fed with whole epochs in one process. The best of five runs was 128 ns before and 133 ns after for an epoch of one put, and 419 and 407 ns for one of eight. The ensemble itself was not timed.
