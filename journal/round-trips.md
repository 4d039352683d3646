# One round trip for a step

## The problem

A step of the ensemble writes to each neighbour under an exclusive lock. Each epoch took two round trips, since the target [asks whether the write is still wanted](../docs/internals/protocol.md#leases).
And each lock waited for the grant of the one before. Two neighbours thus cost four round trips, where bare sockets need one. [The manual](../docs/mpix.md#assertions) describes the two keys that remove three of them.

## The question

| Option | Judgement |
|---|---|
| Never ask | A write can land after an epoch that a file told of its origin's death or error |
| Ask only if the bytes conflict | It weakens the promise for everybody (`told_by_file flag`), and a queue's epochs always conflict |
| Do not ask while no window has an error handler | See below |
| **Ask unless the program waives it** | Chosen |

The waiver is a flag in the `Lock`. The assertion is about the whole program, so one rank's word is enough for its own writes. That needs no agreement, and `MPI_Win_set_info` stays local.

**Why it is safe.** News reaches a rank through MPI only by way of frames and datagrams. Each carries its sender's lease clock, and an origin gives up only after its lease has ended. So an epoch that could know of the error ends that lease at the target as it arrives.
News of a death travels behind an `End`, which fences the dead rank first. Neither step uses the question. The simulator checks this weaker rule with `--outside-news none`: 1,500 fresh seeds passed, 1,000 of them with clocks that stand still or jump.
Held to the full rule, 14 of 100 seeds of `clocks-still` fail, and a test keeps that finding. The contract's 179 tests of promises, reports and unanswered unlocks passed once with both keys set (`asserts=1`).

**An epoch that cannot be abandoned still needs the question.** Without a handler on any window, no origin gives up on a silent target. But it can still die, and a program with a handler only on a communicator survives that, and may hear of it through a file.
A handler can also be set while the write is under way. Only a job that can survive nothing could go without, and the main job is not one. This was not built.

## Overlap

| Option | Judgement |
|---|---|
| Send every lock at once, and unlock one by one | Two ranks that each get one of two locks deadlock. And each `MPI_Win_unlock` blocks for its own round trip anyway |
| Queue a later lock only when its unlock arrives | An open epoch's operations would never land by themselves, and a gate has no such queue |
| Take an early grant back | Its writes have been applied |
| **Stop waiting for an epoch once its unlock has begun** | Chosen |

**Why it is safe.** No record or rule of the target changes. An epoch whose unlock has left needs nothing more from its rank, so it never holds a lock while it waits.
A new cycle needs a rank that waits for such an epoch while it holds a later lock. Those waits are errors. They fail whether or not the grant has come, so the mistake shows in the first run.
A request's wait cannot be checked, so an epoch with an unfinished one does not overlap. Nor can a holder be checked that waits for another window's intent, or for a message. The assertion rules those out, and `--hold-limit` ends them.

Under `MPI_THREAD_MULTIPLE` a lock waits for its grant, because of other threads' `MPI_Win_flush_all`. That would have left Python out, so the key gives each epoch to its thread.
Skipping other threads' epochs in that call could lose writes in silence, so it fails instead.

## What each key gains

The ensemble's time for a step's two epochs, on four private hosts behind a switch with a round trip of 20 ms. These are medians of one run each, in ms, from a histogram with steps of 19%.

| Strips | Neither key | No outside news | Independent epochs | Both |
|---|--:|--:|--:|--:|
| `--tile 8 --layers 1` | 71 | 42 | 42 | 21 |
| The default, 44 KB an epoch | 71 | 51 | 42 | 25 |

Over loopback, on a quiet host of 32 cores (AMD EPYC), with one rank on each core and `--handler`. These are medians of three runs of 0.4 s, in thousands a second, with the slowest 1% in µs in brackets.
MPICH 5 is pinned and polls, on its faster transport. Open MPI was not run.

| Row | MPICH | Neither key | `--no-outside-news` | `--overlap` | Both |
|---|--:|--:|--:|--:|--:|
| `halo-queue`, 16/4 | 336 (637) | 859 (279) | 1,174 (206) | 878 (395) | 1,201 (292) |
| `halo-queue`, 32/2 | 650 (694) | 989 (610) | 1,672 (362) | 917 (940) | 1,559 (513) |
| `halo-steps`, 16/4 | 234 (1,881) | 451 (1,026) | 572 (862) | 483 (940) | 626 (791) |
| `halo-steps`, 32/2 | 400 (2,237) | 771 (1,330) | 824 (1,220) | 652 (1,652) | 699 (1,515) |
| `queue-atomic`, 16/4 | 29 (470) | 160 (133) | 367 (49) | 156 (139) | 365 (45) |
| `queue-atomic`, 32/2 | 23 (757) | 441 (58) | 432 (56) | 418 (64) | 421 (64) |

Overlap gains little where a round trip is only processor time, and it costs `halo-steps` 15% at 32/2. Why was not measured. That workload tells its neighbours only after the last unlock when epochs overlap.

## The ensemble against bare sockets

Private hosts on a bridge with no delay, each on cores of its own. The bare program does the same arithmetic, and sends the same strips over TCP. These are thousands a second in three runs, on a host that was busy elsewhere.

| Hosts × cores × ranks | Bare | Before | `--outside-news` | Both keys |
|---|---|---|---|---|
| 4 × 1 × 4 | 71, 73, 77 | 41, 54, 63 | 45, 52, 56 | 48, 58, 56 |
| 4 × 2 × 128 | 112, 127, 147 | 94, 103, 92 | 85, 98, 103 | 92, 86, 114 |
| 16 × 2 × 128, groups of 16 | not run | 191, 191, 212 | 188, 207, 202 | 186, 209, 229 |

That is about three quarters of the bound, where the target is 90%. Without delay the keys change nothing beyond the noise. Real machines were not tried.
In the last row the cores were 17 to 34% idle. Of the rest, the model took 43 to 48%, the workers about 22%, and the ranks' copying, waiting and switching about 22%.

**What did not help** that row, against 223 to 230 in a quieter sitting:

| Change | Three runs |
|---|---|
| Ranks sleep at once, with no yield | 223 to 229 |
| And the worker always yields | 219 to 236 |
| Or `SCHED_BATCH` for all | 227 to 232 |
| Or the worker naps for 2 ms while four of its ranks can run | 218 to 240 |

I had guessed that switches were the cost, from ten of them for each step. But a core of that host did about a fifth as much as each core of a three-core job on a similar host, so memory probably sets the pace there.
Each strip is copied about six times, and with 64 ranks on a core few of those copies find it in a cache. A machine whose packets are dear may rank these changes differently.

## What to try next

- At 32/2 the question cost `halo-queue` 41%. [Fewer questions](fewer-questions.md) and [short steps](short-steps.md) go on from here.
- A rank waits 20 µs at a gate that a far waiter bars, and then goes through the engine. With 200 µs, `halo-queue` at 16/4 gave 558, 549 and 619 against 520, 468 and 612. That is within the noise, so it was left.
