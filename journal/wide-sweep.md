# The slowest rows of a wide sweep

**Problem.** The workloads follow the main job. A sweep over every operation, window and synchronization found rows at a hundredth of the best peer's speed. The aim was no row under 0.1, and under a tenth of the rows under 0.5. Both are missed.

**Method.** The shares are from a throwaway program of 1,676 rows, on which `bench/calls/sweep.py` is modelled. It sets no error handler. It ran on four cores of a busy EPYC virtual machine, with 2 and 4 ranks on 1 and 2 machines.
Ours is the median of three short runs, old and new in turn. The peers' is the best of all configurations of MPICH and Open MPI, run once and earlier. Whole jobs differ twofold, so the count under 0.5 moves by some 50 between series.

| Rows | Before | After |
|---|--:|--:|
| Under 0.1 | 50 (3.0%) | 15 (0.9%) |
| Under 0.5 | 448 (27%) | 401 (24%) |

## What each change gains

Microseconds for the call and its completion, within one machine unless stated.

| Change | Row | Before | After |
|---|---|--:|--:|
| A thread opens no epoch before it knows of the gate | Two threads that begin together put a word each | 7 to 11 | 0.20 |
| The library's lock is polled every 2 µs before a sleep | The same; a fetch-and-add | 0.28; 0.45 | 0.20; 0.28 |
| One `MPI_Win_sync` in 64 yields | That call, 4 ranks on 2 machines | 0.16 to 3.4 | 0.05 to 0.08 |
| Structs go through the gate | A put of 24 bytes | 7.2 | 0.12 |
| So do pairs of 12 bytes | `MPI_MAXLOC` | 6.0 | 0.15 |
| A loop of stores checks the gate once | A put of 64 KiB, by stores of 32 and of 64 bytes | 4.1; 1.95 | 2.5; 1.7 |
| A rank waits 8 µs longer for an owner | A put in a post/start epoch on a created window | 21 | 4.3 |
| An owner changes its arithmetic only for accumulates | A put to one's own created window | 1.43 | 1.28 |
| The engine is shown the flush that follows a full log | A put of 1,024 indexed words, after thousands of single ones | 21 | 9.3 |
| Runs of two words are copied inline | A get of those | 5.4 | 3.7 |

Round trips of ranks that spin on `MPI_Win_sync` did not slow, even with four ranks on a core. The longer wait for an owner costs at most those 8 µs whenever an owner leaves MPI to compute.

With 16 ranks on 4 machines, indexed accumulates wait for the lock of the hottest machine's server. The largest item inside it was the ledger's search for repeated runs, which now leaves out runs of two blocks until the log is half full.
With the inline copies, and cache lines fetched for writing, that gained 12 to 78% in five pairs of runs with 4 ranks on 2 machines. With 16 on 4 the medians of seven were 306,000 and 320,000 a second, against MPICH's 155,000. Seeds differ twofold there, so that shows no gain.

Halos of subarray types on own arrays stay at 1.16 times MPICH's speed. One run on an allocated window was only a fifth faster, and the profile is mostly polling and system calls. So datatypes and delegation cannot bring it to 2.

## Why the new paths are safe

**One check for a loop.** The engine [fences](single-stores.md) a writer by changing a word, and then waits until the writer has said so or has lost its core. Whenever a thread is preempted or signalled, the kernel clears the pointer to its sequence, even outside one.
Each store's sequence begins by comparing that pointer with its own address. If they differ, it sets the pointer, publishes its core, checks the word and starts again. So no store follows a loss of the core without a new check.
Each piece clears the pointer first, so no check of an earlier permit counts. Announcements are as before. A writer that keeps its core may now finish its piece after the fence, and the engine counts that from the Stage as it did.

**Structs.** A type records whether each item lies at a multiple of its size, and the call checks its displacement and extent. Stores widen until the offset is a multiple of 16, go on in multiples of 16, and then narrow. None of these cuts can lie inside such an item.
The rule goes by offsets in the window, so it holds for an owner's unaligned array too. A fragment also ends between items when it is shorter than the one before, which happens when a call gets back to the gate.

**Pairs.** One masked store writes 12 bytes and leaves the gap. Processors differ in what it does across a page that faults, so a piece with such a pair goes to the engine before any store.
`no_store_splits_a_pair_or_a_field` looks at the window from a fault at each offset. It fails if structs are stored as bytes, or pairs as 4-byte words.

**A full log.** The extra sync follows a flush that has already succeeded in the gate, and decides nothing.

## What failed

| Try | Outcome |
|---|---|
| [A thread waits for another's sync](paths/regain-gate.patch) | By our reading, threads kept each other out of the gate after any detour. That was wrong: with forced detours they took 0.2 to 0.3 µs with it or without. The collapse hid whenever an earlier row had found the gate |
| [Long writes are delegated](paths/delegated-long-writes.patch) | A put of 1 MiB fell from 204 to 107 µs in one series, and rose from 231 to 362 in the next. We guess that it depends on whether the two cores share a cache |
| [A loop of its own for indexed words](paths/loose-words.patch) | 9.7 µs with it or without. Each run is also copied three times: from the cursor, to the Stage and to the log |
| After a full log, the flush goes through the engine | No gain. Probably its confirmation arrives after the next writes |

## What is left

- Six of the rows under 0.1 are short puts to one's own array, and about half of those under 0.5 are on own arrays. Each [delegation](delegation.md) makes four system calls so that a fault becomes an error. We kept that promise.
- `MPI_Win_lock_all` with `MPI_MODE_NOCHECK` still takes a seat at every rank of a shared window.
- Yielding less often would lift `MPI_Win_sync` over 0.1, but would delay a rank that spins on it.
- Indexed types need a form of run that lists offsets, on the wire and in the logs.
- Making and freeing a window on own memory takes five to ten times a peer's time.
