# Writing through a gate in steps

**Problem.** A locked put within a machine ran at 0.37 to 0.65 of the better peer, `halo` at 1.5 to 1.7 times, and in put and flush of 8 to 32 KiB one rank of 16 got 9% of the mean.

## The rank with 9%

It showed only on Zen 3, and no lock was involved: each rank has a target to itself. I guessed at the string instruction, and timed it alone ([the programs](paths/local-bounds.patch)).

| ns to stamp and copy, Zen 3 | 8 KiB | 32 KiB | 1 MiB |
|---|--:|--:|--:|
| `rep movsb` | 166 to 248 | 1,070 to 1,330 | 50,000 to 71,000 |
| The same, the destination 16 bytes further into its page than the source | 3,775 | 11,771 | 436,000 |
| 32-byte moves, at any of five offsets | 120 to 202 | 1,000 to 1,280 | 49,000 to 68,000 |
| Twice by `rep movsb` through 16 KiB, as we did; with the stage so placed | 260 to 402; 4,577 | 1,560 to 2,080; 18,826 | 57,000 to 67,000; 585,000 |
| Through registers to two small places and the window | 207 to 307 | 1,130 to 1,570 | 51,000 to 68,000 |

The C library uses that instruction from 2 KiB on, and our own loop ran only with AVX-512. So a rank whose buffer lay just so against the stage crawled. Vector loops now need only AVX2.
The worst rank of those rows now gets 53 to 80%, and the better peer's 34 to 70%. With four ranks they get 81 to 99% and 28 to 98%.
What is left is no sharing of ours, since these ranks share nothing. It fits virtual cores that are threads of one physical core, which the guest cannot see.

GCC also makes string instructions by itself: for a `memcpy` whose length has a known bound, and to clear a `Transfer` or a `Cursor`. Each starts slowly, and all were on the path of a put.

## Counting a write by a guarded store

A dead rank's source is gone, so what it may have stored must have been staged first. That is two stores for each byte, whatever we do. I found no way round it:
a progress word leaves one store in doubt, and a checksum cannot say where a copy stopped.

But the second *pass* can go. A step of 512 bytes is loaded once, stored to the stage, counted, and stored to the window. Counting is a plain store inside the restartable sequence,
so it is fenced as the data is, and the engine reads it after the same visit to the core. That also merged entering and arming into one compare-and-swap.
A fenced put now ends at a step and not at a piece, and the rank sends the rest through the engine.

Arming used to commit the trimmed log before new entries overwrote old ones. Trimming before the one compare-and-swap would trust a 20-bit counter not to wrap during a stop. So new entries go where no old one is.

## What each change gained

Millions of operations a second, 16 ranks on a busy Zen 5 host, medians of three to seven alternating runs. Compare within a row.

| Change | Work | Before | After |
|---|---|--:|--:|
| Steps, and three atomic instructions for five | put and flush, 512 B; 32 KiB; 128 KiB | 157; 11.4; 3.31 | 181; 12.7; 3.65 |
| Packing 64 words, then claiming the next 64 lines | `halo` | 4.7 to 5.0 | 4.4 to 4.7: nothing |
| Packing and claiming by turns, and no second cursor where both types have one shape | `halo` | 5.0 to 5.1 | 5.3 to 5.8 |
| Strides kept in registers | `halo` | 4.8 | 4.9 to 5.3 |
| A short cut for one predefined type, against the start | put and flush, 8 B; 512 B; get and flush, 8 B | 179; 158; 310 | 281; 227; 443 |
| A get checks two words for each step, and does not align a short copy | get and flush, 512 B; 8 KiB | 227; 55 | 243; 62 |
| Claiming the lines of the log and of a lock ahead | `halo` | 4.6 to 4.8 | 4.7 to 4.8: within the noise |

On an idle Zen 3, as a share of the better peer (`bench/run.sh`, medians of five, `143720d` and now):

| | 16 ranks | 4 ranks |
|---|--:|--:|
| `halo` | 1.68, 2.03 | 1.72, 2.29 |
| Put and flush, 512 B | 0.38, **0.60** | 0.38, **0.53** |
| 8 KiB | 0.52, **0.63** | 0.56, **0.66** |
| 32 KiB; 128 KiB | 0.61, 0.75; 0.63, 0.85 | 0.64, 0.81; 0.63, 0.83 |
| Get and flush, 8 B; 512 B | 0.58, 0.79; 0.57, 0.72 | 0.63, 0.90; 0.60, 0.84 |
| Get and flush, 32 KiB | 0.66, 1.01 | 0.64, 1.01 |
| Rows at 0.7 or more, now | 34 of 36 | 34 of 36 |

## What limits the rest

**Short puts.** The atomic instructions have a third of the samples, and I expected the next gain there. Replacing two of the three by plain stores, which is wrong, gained 4%: the samples only show where earlier stores are waited for.
The rest is spread flat over argument checks, the log and the stage. At 8 KiB the doubled stores alone take 207 ns, where the peer's whole turn takes 180.

**`halo`.** Before building combining I timed the workload's copies and locks alone, in threads, with no MPI and no safety. Millions of puts a second, three seeds:

| Way | Zen 3, 16 threads | 4 threads | Zen 5, 16 threads |
|---|--:|--:|--:|
| Lock, and copy straight | 4.7 to 6.7 | 1.5 to 1.8 | 6.8 to 7.6 |
| The same with a ticket lock | 4.7 to 6.3 | 1.4 to 1.7 | 6.5 to 7.2 |
| Pack before the lock | 4.4 to 6.0 | 1.3 to 1.6 | 5.5 to 7.3 |
| The holder applies the waiters' packed epochs | 3.9 to 5.3 | 1.2 to 1.4 | 4.9 to 6.2 |
| The window's owner applies them | 3.4 to 5.4 | 1.2 to 1.4 | 4.1 to 4.7 |
| No lock at all | 7.3 to 10.8 | 2.4 to 2.7 | 10.4 to 12.6 |
| Tidelock; the better peer | 3.7 to 4.2; 1.7 to 1.8 | 1.4 to 1.9; 0.6 to 0.8 | 5.3 to 6.3; 2.4 to 2.8 |

Shorter holds and combining both lose. A column's words each have a cache line, which the opposite neighbour wrote last. A straight copy reads its source while those lines are on their way, so packing is free there, and anywhere else it is extra.
Three times the peer is about what the bare copy under a bare lock reaches. In our profile 45% is waiting for the popular locks, 37% is those copies, and the holder's bookkeeping is about 5%.

## Accumulates, Fortran and Python

Timing the calls from both languages showed that the bindings add little, and that the worst gap was the accumulate, which no benchmark row has. It was packed as a record, decoded, and copied four more times. It now reads into the stage, reduces there, and stores.
Nanoseconds for a call and its flush, two ranks, Zen 5, medians of three runs:

| | `mpi_f08`: before | Now | Open MPI | mpi4py: now | Open MPI | MPICH |
|---|--:|--:|--:|--:|--:|--:|
| Put, 8 B | 106 | 70 | 57 | 632 | 522 | 1,779 |
| Get, 8 B | 67 | 44 | 55 | 652 | 505 | 1,865 |
| Lock, put of 8 B, unlock | 164 | 133 | 98 | 924 | 639 | 5,886 |
| Fetch and add | 157 | 85 | 63 | 947 | 690 | 1,938 |
| Put, 32 KiB | 968 | 807 | 459 | 1,533 | 929 | 2,252 |
| Accumulate, 32 KiB | 2,893 | 1,332 | 607 | 2,309 | 1,101 | 2,978 |
| Accumulate, 1 MiB | 101,000 | 54,000 | 30,000 | 58,000 | 30,000 | 35,000 |

A long accumulate still makes three passes, where the peers make one in place. conda-forge's mpi4py has each peer's own ABI, so ours was built from its development sources, with another compiler.
In a profile of a Python epoch our library has 19%. Python asks for `MPI_THREAD_MULTIPLE`, whose mutex and yields add up to a tenth.

## How it was checked

The simulator writes several puts as the steps of one piece. `tests/contract/interrupted_puts.cpp` makes a page of the source or of the window fault in the middle of a put, and there kills the rank or has it fenced.
It also passed with 32-byte moves, with none, and with the engine's mapping refused.

| Fault put in | Of 500 seeds, fail | The contract test |
|---|--:|---|
| Do not finish the last step | 320 | |
| Do not wait for the fenced rank to halt | 44 | |
| Give reports an empty interval | 26 | |
| Report only the last step | 2 | fails |
| Report the whole piece | 0 | fails |

The simulator seldom kills a rank between two steps, so the last two rest on the contract test.
