# The record of a run

**The problem.** An event file did not say which job it was of or how that ended, and a user had to read its records one by one. `tidelock status` showed rates of 0 for a model that uses no window.

## Reading events

The writers cannot tell each thing exactly once. A host that loses `mpiexec` writes what was not acknowledged, a machine that takes over the telling repeats its predecessor, and with `--self` each host has a launcher. So `tidelock report` sorts that out when it reads.

- Every record has the job's id, since a file is appended to. A fixed key and ports give the same id again, so a second start by the same host begins a new job.
- Exact copies are dropped. News of a machine differs in its time and its teller, so it counts only if it changes that machine's state.
- A machine that is cut off sees all the others as unreachable. What it still held against them is dropped when it is lost, and so is all that it says afterwards.
- After a power cut, the next record is appended to a torn line. The reader looks for a whole record at the end of each line.

**Core-hours lost** are those of the attempts that were cut short. Tidelock cannot know how much of them a restart file kept, so the manual calls this an upper bound.

## The page

It is one SVG picture and some tables, with no script, so a member's name has nothing to attack. It was looked at in Chromium with 5 and with 1,000 members.
With 1,000, a row is under a pixel high, so failed attempts are drawn last and at least 4 pixels thick. A day in the queue between two jobs would flatten both, so a time in which nothing ran gets a narrow band.

## Counting messages

The engine never sees a message between neighbours, so each rank counts in a cache line of its own mailbox, with plain loads and stores. The engine reads that only for `tidelock status`, and when a rank has ended.

These are nanoseconds for 8 bytes, as the least and the median of 15 alternating runs, on three cores of a shared host. The spread between runs, up to a factor of three, is far larger than any difference.

| | Without counting | With it |
|---|--:|--:|
| A send to oneself, and its receive | 96, 98 | 91, 99 |
| A round trip between two ranks | 295, 757 | 313, 776 |
| `MPI_Allreduce` on one rank | 106, 109 | 95, 102 |
| `MPI_Allreduce` on two | 202, 490 | 214, 499 |
