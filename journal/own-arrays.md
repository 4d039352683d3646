# Own arrays and `MPI_Alloc_mem`: six gaps

**Problem.** Six figures were far from their targets. Three are now met.

| Row | Before | Now | Target |
|---|--:|--:|--:|
| Scattered puts to an own array, over an allocated window | 0.07 | 0.88 to 0.98 | 0.7 |
| `MPI_Win_create` among 4,096 windows, over the first | 40 to 81 | 0.8 to 1.2 | 1.5 |
| Replacing 40 buffers of 0.5 to 6.5 MB, over `malloc` | 13 (busy) | 1.2 to 1.3 | 2 |
| Four forks beside 256 MiB from `MPI_Alloc_mem`, over an array | 6 to 34, mostly 16 or more (busy) | **7 to 13, mostly 10 to 11** | 10 |
| Halos of subarrays on own arrays at 16/4, over MPICH | 1.11 to 1.19 | **1.07 to 1.25** | 1.6 |
| The 616 rows of the sweep on own arrays and dynamic windows: under 0.5 of the best peer; under 0.1 (busy) | 124; 10 | **107; 10** | 15% of all rows; none |

**Method.** Unless a figure is called *busy*, it is from an idle 32-core EPYC virtual machine with stand-in machines, with old and new in turn, three or four times. Busy figures are from four cores of a host with a load of 20 to 90.
The windows' row is busy. Two ranks make 4,096 windows of 4 KiB, and the median of the last 64 creations is divided by that of the first 64. Either the windows between are allocated, or each is used once. Windows that are created and never used add no mapping, and showed no growth.
The sweep's row takes the best of three runs, and one earlier run of the peers. Its other 730 rows were run only before.
Nothing here changes what travels between machines, so none of it ran on real ones.

## Rows of short operations

Each record was one copy, and so one system call or one [delegation](delegation.md): 2 to 3 µs for a word.

| Option | Why not, or why |
|---|---|
| The origin joins puts into one record | A put would stay in the rank until its next call, and one bad address would reject them all |
| The server records each put and copies later, as a prototype did | It reached 0.84, but a put is in the ledger before it is in the window. Every way into the server would have to finish the copy first, and faults were lost |
| The engine pins the array and writes through io_uring | A prototype lost a put after `MADV_DONTNEED` |
| **The server looks at the records behind one, copies once, and then accounts for each** | Chosen. Nothing is pending when it returns |

A *row* takes up to 240 operations of one epoch and one kind: puts, gets, or accumulates with one operator. Each has one run of at most 8 KiB.
It is as safe as one fragment of an indexed type, which takes the same path through memory, with these rules:

- Each member passes the checks that it would have passed alone: bounds, the question to its origin, overlapping windows, files and a dying origin. The row ends before the first that would wait or be rejected, or whose old bytes a digest needs.
- After a fault, the members before it count as done, and one that it has cut in two fails with its stored bytes recorded. The rest are handled anew. So a region that was detached meanwhile fails only its own puts, and no byte is stored twice.
- Accumulates are all read before any is written. A filter of hashed places ends the row at the first that may touch an earlier one. None is joined in shared memory, where two offsets may be one byte.
- Mirrored windows take no rows, since their three servers must do equal work for equal calls.

Rows replace the engine's timing of copies, which guessed from gaps of 2 µs that more would follow. A neighbour on the same machine now sends its 13th short operation since a completion to the engine, and the rest follow it there. Twelve delegations cost about what that trip does.

| Change | Row | Before | After |
|---|---|--:|--:|
| Rows | `create-small-puts`, 2/2, thousands a second | 320 to 344 | 4,313 to 4,842 |
| | `create-halo`, 32/2 | 758 to 849 | 864 to 949 |
| | `create-halo`, 16/4 | 333 to 386 | 362 to 431 |
| | 64 fetch-and-adds and a flush, 4/2, µs, busy | 414 to 543 | 46 to 56 |
| Long rows leave the gate | 64 puts and a flush, 2/1, µs, busy | 94 to 121 | 28 to 45 |
| | 8,192 puts | 14,500 to 18,300 | 1,150 to 1,670 |

That series had 23 rows of `make bench`. The greatest losses of a median were just under 10% for `create-local-halo` (334 to 487, then 340 to 352), 9% for `local-halo` (828 to 1,009, then 804 to 899), and 7% for `queue-atomic` and `reads` at 16/4. All four lie within the spread of their runs. `local-put-flush-8` lost 5%, outside it. The other rows were not run. The only change in the way of `local-halo` is the loop for blocks of 16 bytes, and 25 busy pairs of runs gave medians of 1,177 with it and 1,204 without.

**Tests.** `tests/unit/row_test.cpp` gives the same random records to a server with rows and one without, with faults, deaths, silences and overlapping windows. Stores, answers and reports must be equal. `tests/create/rows.cpp` stops the owner, kills the origin and protects a page. The simulator's operations have two runs, so it makes no rows.

**A wrong guess.** We expected the two servers to agree during silences too, and 0.5% of such stories differed. The server recalls only so many writes of other origins, and treats what it has forgotten as a conflict. Single puts drive those out with their own entries, and then wait. A row is judged first, and exactly.
With no limit on that memory and on the slices, one story in 8,000 still differed: the silent origin's two waiting epochs had changed places, which MPI allows. [The check](checks/new-data-paths.md#rows) has the cause, and how stories with silences came back.

## `MPI_Win_create`

The engine parsed all of `/proc/PID/maps` to learn whether the window lies in files or shared memory. It now asks the kernel about the window's own mappings, which needs Linux 6.11. Older kernels still get the text.
The first window gains too: making and freeing one fell from 190–301 µs to 30–44 at 2/1 (busy). A cache of the text was no option, since nothing tells of a new mapping.

## `MPI_Alloc_mem`

Each size class had its own slabs, so a freed buffer served only a request within an eighth of its size. Almost every replacement took new pages of the arena, at a fault, a charge and a punched hole each.
Now pieces over 64 KiB, and the slabs of smaller ones, are cut from blocks of up to 32 MiB, and free neighbours join. The limit of 64 MiB of idle memory stays.

| Step | Time over `malloc`'s (busy) | Page faults of both halves, thousands |
|---|--:|--:|
| Before | 13 | |
| Best fit by size; the oldest free span goes back whole | 2.5 | |
| Spans whose pages exist come first | 1.5 to 1.9 | 500 |
| Only the excess goes back | 1.4 | 437 |
| An unused block counts only by the pages that it has | 1.1 | 387 |
| **It counts at least by half, so that addresses go back too** | 1.3 | 416 |
| Failed: the smallest span goes back first, whole | 1.7 | 610 |
| Failed: blocks of 16 MiB; of 256 MiB | 1.7; 1.3 | 503; 403 |

## Forks

A child must not see its parent's later stores, and the kernel has no copy on write for shared memory, so `fork` copies. Most of the time went to getting, clearing, forking and unmapping small pages.
An array of 256 MiB takes about 8 ms to fork, for its page tables. These are nine forks beside as much from `MPI_Alloc_mem`, five times in turn (busy):

| The copy | First fork, ms | Median of the later ones |
|---|--:|--:|
| Small pages, as before | 178 to 316 | 181 to 257 |
| **Huge pages where they will be full** | 70 to 1,023 | 61 to 118 |
| [Each filled right after its clearing](paths/fork-fill-in-cache.patch) | 77 to 512 | 78 to 122 |

The slow first forks spend their time clearing pages. We guess that the busy host's hypervisor had yet to supply that memory, whereas small pages come from memory that has been in use. There, four forks take about as long as before. The idle machine, which keeps its memory, took 0.32 to 0.38 s for them in all eight runs. We did not time the old code on it.

What is left is one copy, and finding each of the arena's small pages. A copy kept for the next fork would still have to be compared, and would double the rank's memory.

## What stands in the way

**Subarrays.** A loop of its own for blocks of 16 bytes gave about 7% at 32/2, in a series that had the rows too (313 to 340, then 346 to 374), where we are at 1.6 times MPICH. At 16/4 it gave nothing that we could measure.
At 4/2, all copies together take under 8% of the samples. The rest is switches, polling and system calls, for one round trip and one handoff to the owner in each epoch. A face is one operation, so there is nothing to join.

**The sweep.** In a busy run before these changes, 374 of 1,346 rows were under 0.5, and 25 under 0.1. That was one run, so more than in the best of three:

| Rows | Cause |
|--:|---|
| 161 | Allocated and shared windows, nearly all within a machine. Open MPI's put is a bare copy and its flush is nothing. Ours stores each value to the Stage as well, so that a report is exact, and takes a seat even under `MPI_MODE_NOCHECK` |
| 171 | Own arrays and dynamic windows. A delegation makes four system calls for its signals, which are over half of the 1.3 µs of a put to one's own window. A long block goes through the engine. An indexed type needs a delegation for each 240 runs |
| 14 | Threads, mostly the same stores as in the first row |
| 28 | Messages and collectives |

Rows and the quicker creation removed about 17. To reach 15%, some 150 more would have to go, which needs exact reports to become cheaper or faults to stop being errors. We kept both promises.
Freeing a dynamic window still surveys all of its rank's mappings, and maps a log. Surveying only its regions would need each window to keep its own survey.
