# Making `MPI_Win_create` memory as fast as `MPI_Win_allocate`

Page moves have since been [removed](bugs/page_moves.md).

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

Programs that ask for threads, dynamic windows and windows under a page stay on system calls.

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

## What moves still showed, and how that ended

Trying the runtime as a user would found four ways to tell that pages had moved. Looking for more of each kind found three others.

| Sign | Cause | Now |
|---|---|---|
| A thread waiting for a robust mutex beside the array never woke | The kernel files a shared futex under its page: a file offset while the page is in the arena, an address afterwards | After the move, the rank reads each thread's current system call, and wakes the old page's word through a second mapping |
| 256 MiB stayed in the arena after `free` | With threads, pages go back as a private mapping of the file. First touching a hole of it makes a page in the file as well as the copy | Holes are copied too, and then the whole range is punched |
| Zeroed arrays lost their NUMA placement | Pages of zeros were dropped, and so touched first by the engine | A page is kept if it is resident. Nodes are read before each step and put back after it |
| A window died with the main thread | `process_vm_writev` on a leader that has exited fails with `ESRCH` | The engine uses another of the process's threads |
| An array unmapped before `MPI_Win_free` stayed in the arena | Only what was still mapped was punched | The gaps are punched |
| `mbind` and protection keys were dropped | Neither shows in `VmFlags` | Such pages stay |

For the lost wake-up I weighed four other ways, and built none of them.

| Option | Why not |
|---|---|
| Move only pages wholly inside the window | A lock may lie inside the window too |
| Leave pages shared once there are threads | `munmap` would free nothing, and jemalloc counts on `MADV_DONTNEED` giving zeros |
| Signal every thread, so that its wait restarts | `sleep`, `poll` and `sem_timedwait` would return early |
| Move only under `MPI_THREAD_SINGLE` | Programs with OpenMP often call plain `MPI_Init`, and Python asks for more than it uses |

A thread that shows as running may have looked up the old page and not yet fallen asleep. So the rank waits until it sleeps or has used 0.5 ms more of processor time.
A wait that lends priority cannot be ended from outside, so the move is put off if one is seen.

No call swaps a hole for anonymous memory only if it is still a hole, so the choice was between committing untouched pages and a timer in the engine that punches for ever. I took the first: RDMA libraries commit a whole window too.

## Threads, narrowed

That left a lost write in a legal program. A disk writes an `O_DIRECT` read to the pages that the buffer had when the read began, and the kernel counts no such pin. A thread that read into the array
in a loop lost data at `MPI_Win_free` in 5 runs of 9. A priority-inheriting wait that starts during the move is lost likewise.

| Option | Why not, or why |
|---|---|
| Leave the pages shared while there are threads | It trades a rare lost read for stale bytes after `MADV_DONTNEED`, which allocators take for zeros, and `munmap` would free nothing |
| Copy only once earlier reads have ended | A store to the rest of the page copies it early, and the wait is still lost |
| Stop the process, and move from a helper that shares its memory | Complete, but `epoll_wait` returns early, and the `SIGCONT` would end somebody else's stop |
| **Move only under `MPI_THREAD_SINGLE`** | Chosen, though I had rejected it above. No legal program then has a thread at a move |

The price is speed. A program that asks for threads, as mpi4py does by default, gets the system-call path for `MPI_Win_create` even if it starts none; `MPI_Alloc_mem` avoids that.
Programs that call `MPI_Init` and start threads anyway keep the atomic move and the wake-ups, and their pages now stay while any file is open with `O_DIRECT`. For them alone, a file opened or such a wait begun during the move is still exposed,
and pages that an allocator later drops and touches again take a second page each until the rank ends.

## The cost of a strided write by system call

Processor time for each 8-byte block of a 256 MiB array, on the shared host:

| Stride | `process_vm_writev`, 8 blocks a call | 1,024 a call, as shipped | `pwrite` to `/proc/PID/mem` | Read, patch and write the span, which is unsafe |
|---|---|---|---|---|
| 16 B | 808 ns | 609 ns | 1,227 ns | 9 ns |
| 264 B | 1,052 ns | 766 ns | 1,376 ns | 149 ns |
| 4,224 B | 1,441 ns | 1,181 ns | 1,848 ns | 2,167 ns |

The kernel locks the address space, walks the page tables and pins the page for each remote block, whatever the batch.
In a job of 33 machines, 8 million such blocks at a stride of 264 B took 724 ns each, beside 706 ns for the bare call a moment later. So the engine adds nothing worth removing.

Only code that runs in the rank's address space could do better. A thread will not do, since a stopped rank must still be served. A helper made by `clone(CLONE_VM)` is not stopped with the rank,
and a put can be redone if the helper has to be killed. I did not build it: it is an extra process that debuggers, Valgrind and the out-of-memory killer would all see, on the path that exists for when nothing may be seen.

The tests of placement, leaks and wake-ups also ran in a QEMU guest with two NUMA nodes. All five failed before the change and pass after it.
