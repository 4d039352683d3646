# The new data paths, read and used by a second person

This covers rows, the deputy, series, late unlocks and `MPI_Alloc_mem`, as of `26639b51`. Each diff was read, and then used by throwaway programs that check their results, on four busy cores.
**No write was lost, and no answer was wrong.**

| Find | State |
|---|---|
| The deputy raced with the program if a second thread called `MPI_Initialized` | Fixed in `2f4dc78e` |
| The test of rows passed without three of the server's checks | Fixed in `488a6f38` |
| A rank that frees the buffer of a pending long receive on its way out now dies of `SIGSEGV` | Fixed in `85a5a687`, though a buffer that stays mapped is still written to |

## Rows

**The one story in 8,000.** With random silences, and no limit on the server's memory or slices, 6 of 24,000 stories differed. In all six, each epoch had the same operations with the same outcomes, and only the silent origin's two epochs had changed places.
A row looks ahead to the record that must wait, and that look puts the epoch among those asked for an overlap. If the row then meets a fault, the members behind the fault are handled anew. The first of them takes the epoch off that list, which schedules both windows, and so they resume in another order.
With the look undone after a fault, none of 80,000 stories differed. MPI orders nothing between two windows, and the record still waits, so the server stays as it is.

**The test was too lax.** Without silences no random story parked a record, and stores were only counted. It now compares them in order, and has a plain store after a report. A second kind of story has silences and a queue for the lock. It avoids the two lawful differences by its shape, and not by its seeds: 300,000 of them passed, and 10,000 of the first kind.

| Fault put into the server | Before | Now |
|---|---|---|
| A row ignores digests; it skips `prepare_write` | Missed | Caught |
| It joins updates where two offsets are one byte | Missed | Caught |
| It ignores waits; parked records are applied twice | Only by the directed test | By the stories too |
| Four others, in rejections, overlaps, origins and faults | Caught | Caught |

Real jobs made 3.8 million short operations against a model, on `malloc`, `MPI_Alloc_mem`, shared memory, a mapped file and dynamic windows, on one to three machines.

## The deputy

A program mixed 16 kinds of long transfer with epochs, failing calls, callbacks, forks and a timer's signal, at all four thread levels. The kinds included persistent, partitioned, buffered, freed, cancelled and truncated ones. It also ran through pauses, resets, losses and a cut.

**The race.** Any thread may call `MPI_Initialized` at any level. If that call found the deputy's work done, it ended the counting of calls. The main thread read that without ordering, and ThreadSanitizer gave hundreds of reports. On x86 we saw no harm, but a weaker processor could show stale state.
Reading found two more in the same place: a call that entered just then could hire a deputy that never worked, or look at its list beside an uncounted call. The new test failed 4 of 4 times under the sanitizer before, and passed 8 of 8 after. It does not aim at those two.

**Leaving with a receive pending.** A rank posts a long receive, frees its buffer, and then calls `exit(3)` or `MPI_Abort`. Destructors do that unasked, at `exit` or for the program's own exception. The deputy writes on, and the status was 139 in 6 of 6 runs, so an abort becomes a failed rank.
MPI forbids freeing that buffer, but nothing touched it between calls before. A hook in `exit` would cover only static buffers, so we added none. An abort or an `exec` with the buffer intact gave status 3.

## Series and late unlocks

Six ranks wrote six recurring strips of 1 to 71 KB over links of 50 and 100 Mbit/s, with rests longer than a series is kept. Twelve runs had resets, losses, cuts of one way and both, pauses, frozen machines, kills, and locks reclaimed from paused and unreachable holders. Of 1.1 million coded operations, 270,000 strips were read back, and all were right.
The example ran three times with `--noise` and late unlocks on four hosts, through such faults and four kills. All 185 members equalled their serial check. None of those runs reclaimed a lock or resumed from a save.

## `MPI_Alloc_mem`

Ranks replaced 200 pieces of up to 64 MiB at random, with alignments up to 4 MiB. Forked children checked, overwrote and freed them while the parent went on. Nothing was disturbed.
From reading only: under `vm.overcommit_memory=2`, the unused rest of a new block is committed but counts as taking no memory. So pieces of 17 MiB would take 32 each.

## Not checked

- Python and Fortran beside the deputy, and any processor but x86.
- Series with joining machines, or with a spent budget.
- Rows while a real origin is expelled, beyond the server's unit test.
- Kernels before 6.11, which take the other way through `MPI_Win_create`.
