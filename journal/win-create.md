# Making `MPI_Win_create` memory as fast as `MPI_Win_allocate`

## The problem

The engine reached a program's own array by `process_vm_readv` and `_writev`. The kernel pins pages anew for
every remote block, so a column of doubles pays for a pin per word. On a quiet 8-core node the strided halo ran at
8.8 k operations a second against 365 k on allocated memory (MPICH: 85 k), and scattered 8-byte puts at 345 k
against 3.2 M. The aim was to be within 1.5x.

Every other figure here comes from a shared 32-core host with a load average of 80 to 200. Ratios of alternating
runs and CPU times mean something there; absolute rates do not.

## Options

| Option | Built | Outcome |
|---|---|---|
| Read nearby blocks as one, sending the gaps to a scrap buffer | yes, ships | A get of 1,920 doubles, best of 200: stride 16 B, 1,107 to 347 µs; 528 B, 932 to 503; 2,048 B, 878 to 698. Puts gain only where blocks touch. |
| Write a strided span as read, patch, write | no | It would undo the program's own stores to the gaps. |
| A thread in the rank applies operations | no | A paused rank's window must still be served. |
| Move only the pages wholly inside the window | no | Safest, since neighbours never move. But the small-puts window is 8 KiB, so half of it would stay slow, and the same-machine shortcut needs one mapping. |
| Move pages later, on evidence of scattered traffic | no | A passive target may make no call. And the engine could not wait for a rank that stops mid-move, so it would have to do the copy and write both copies meanwhile. That is a new protocol for a gain that a budget gets too. |
| Move all the window's pages at creation, within a budget | yes, ships | Below. |

Against `MPI_Win_allocate`, median of 3: halo 1.46x, lock-put 1.09x, small puts 1.13x, bulk puts 0.77x. (A ratio
above 1 is noise: the code path is the same.) Bulk puts gave 0.73x and 0.75x in two more series, and 0.98x in one unpinned
pair under `perf`, where the engine's `memmove` took 7% against 5%. My guess is malloc's 16-byte offset from a cache line. I did not confirm it.

## What a move costs

One rank creates and frees a window on a touched array every 50 ms for 20 s. Times are its CPU time in those calls.

| Array | Without moves, in all | First create | First free | With moves, in all |
|---|---|---|---|---|
| 64 KiB | 28 ms | 0.7 ms | 0.5 ms | 438 ms |
| 16 MiB | 26 ms | 15 ms | 16 ms | 179 ms |
| 256 MiB | 24 ms | 339 ms | 667 ms | 1,034 ms |

A program like DART, which does that all day and reads little, would have paid a second for each window. So moves
are charged when the pages come back, at 50 times their cost, from the time of the window's creation. A lasting window has paid
by then and any number can be made at start-up, while churn is held to about 2%, plus the first move. The price is that
such a program's windows are sometimes of one kind and sometimes of the other.

## Hazards

I removed the guards and ran `tests/create`, to see that the hazards are real and that the tests see them.

| Hazard | Guard | Without it |
|---|---|---|
| Another thread writes during a move | Move in only with one thread. With more, move back by mapping the same file pages privately, which is atomic | 4 to 13% of the increments lost |
| A signal handler does | Block signals | 3 of about 1,100 lost |
| The engine does, for an overlapping window or region | Every window pins its pages; only unpinned ones move | 1 to 94 of 20,000 lost |
| The moving thread's own stack or variables lie there | Refuse | The test fails |
| `fork` | Snapshot before it, installed in the child | The child sees the parent's later stores, and zeros once its rank is dead |
| `realloc` grows the mapping into the next part of the arena | Keep it as two mappings, which `mremap` will not grow | Another window is overwritten |
| A device or AIO holds a page | No move in either direction | Only the refusal is tested, with an AIO context and `mlock` |
| The program unmapped the array first | Ask `/proc` what is still ours | Not tried |

## Changes of mind

- The first plan gave all pages back as a private mapping of the arena's file. That is not ordinary memory: `MADV_FREE` fails on it,
  and it cannot move again. It is now only for processes that have gained threads. The rest get anonymous pages.
- The first plan kept a whole area shared while any window overlapped it. The program may free the rest meanwhile, and allocators
  count on `MADV_DONTNEED` giving zeros. So pages go back one by one, and a page that is still shared holds a live window's bytes.
- Arrays next to each other share an edge page, so at first only every other one would have moved. Each area now has spare
  offsets on both sides.
- I refused anything within 4 KiB of the thread's control block. The tests showed that small mappings land right beside it.
- The contract tests' 4,096-byte windows were at first just too small to move, so their passing said nothing. The limit now includes them.
- My first `realloc` test passed without its guard, because 32 MiB did not reach past the spare offsets.
- Moves were charged by the wall clock, so a rank that lost its core for 20 ms during one was refused the next. Under the sanitizers, with 12 jobs on 2 cores, that failed
  a test in 192 of 240 runs. They are now charged in processor time, and all 240 passed.

## Left open

Threaded processes, dynamic windows and windows under a page stay on system calls.

## Children

At first the snapshot was the only guard, so a child of `_Fork` or `clone`, which runs no fork handler, wrote the parent's pages. I had rejected `MADV_DONTFORK`
because the C library resets its stream locks in the child before any handler runs: a stream on an edge page would crash the child. Without it, that reset reached the
parent. Reading then showed a third hole that no page of the manual named: `MPI_Win_allocate` and `MPI_Alloc_mem` memory had no snapshot, so even `fork` shared it.

| Option | Why not, or why |
|---|---|
| `MADV_DONTFORK`, lifted for the length of a `fork` | The child's early writes still reach the parent, and so does another thread's `_Fork` meanwhile |
| Move only the pages wholly inside the window | Rejected above |
| Give the child a private mapping of the arena, with no copy | It would see the parent's later stores, and zeros once the rank is dead |
| **`MADV_DONTFORK` always. For the length of a `fork`, a `SIGSEGV` handler installs the snapshot if the child needs it before our fork handler** | Chosen, and the only one built |

The kernel now does the keeping out, for every kind of child. The price is that a child of `_Fork` crashes on a neighbour of the array, and that `fork` copies allocated windows too.
