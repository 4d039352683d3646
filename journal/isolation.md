# Keeping one rank from damaging others

## The problem

A rank maps its neighbours' windows and mailboxes, so that it can run epochs and send messages without the engine.
The kernel put those mappings where it puts all others: straight above the next large `malloc`. A rank that ran 8 KiB
off an array rewrote a neighbour's saved window, with no report. Its core file held the neighbours' windows too:
with 17 windows of 64 MiB it was 1,169 MB, and is now 68 MB.

## Where others' memory goes

| Option | Outcome |
|---|---|
| Guard pages alone | They stop a loop of unit stride. An index that is wrong in an outer dimension steps over them. |
| Reserve one large region, and map inside it | The reservation counts against `ulimit -v`. |
| A random address for each mapping | The best odds against wild pointers, but two pages of page tables for each mapping. Not built. |
| A hint in the empty middle of the address space, and guard pages | Ships. |

The hint needs no reservation and no table: an atomic counter moves through an eighth of the address space and wraps.
If the place is taken, the kernel picks another and the guards still hold. The middle is empty in the usual layout and
under `ulimit -s unlimited`, which Fortran users set and which moves `mmap` elsewhere. Shared windows, which the program
itself indexes, have an eighth of their own and a gibibyte between them.

It is the default of `Mapping`'s constructor, so that new code is safe without knowing of it. A rank's own mailbox goes
there too: an overrun of its outbox would change records that the engine then applies to other ranks' windows.

Guards double the count of mappings, of which a process has 65,530. Optional ones stop at 24,000, and the engine runs
those epochs.

## Protection keys

A key on these mappings, opened only inside MPI calls, would stop wild stores too. This host's processor offers none
(`pkey_alloc` fails), so I tried one in an emulated guest, by tagging a running rank's mappings from the program.

| A store to a neighbour's window | Result |
|---|---|
| Between calls | stopped |
| From a thread older than the key | stopped |
| From a signal handler, during a call | stopped: handlers start with the key shut |
| From a thread started while the key is open | lands: threads inherit it, so callbacks and reduction operators would have to shut it |

So keys would work. But their cost, two `wrpkru` in every call, cannot be measured under emulation, and no test here
could run them. They are left out. `mprotect` in their place costs 2.7 µs a pair on this host, many times an epoch.

## Running out of memory

Eight ranks with 64 MiB windows ran in a control group of 700 MiB, in a QEMU guest with Linux 6.1. The last rank leaked.

| Change | Leak by `malloc` | By `MPI_Alloc_mem` | By `malloc`, after rank 0 has read every window |
|---|---|---|---|
| None | engine killed, all 8 lost | the same | the same |
| Ranks get `oom_score_adj` 1000, and a thread frees a dead rank's heap | 1 lost | 1 lost | 2 lost: rank 0 first |
| The engine also takes off the points that neighbours' pages are worth | 1 lost, in 3 runs of 3 | the same | the same |

An ordinary user may raise a score but not lower it, so the ranks go up and the engine stays. I had assumed that the
leaker would then be the largest. But resident size counts every shared page that a process has touched, and killing
rank 0 freed none of them. Dropping those pages from the reader's page tables would slow its next epochs. Naming one
victim each second would be stale for a fast leak. A correction leaves the kernel to compare live sizes.

## Limits that sites set

| Limit | Was | Now |
|---|---|---|
| `ulimit -f` | `SIGXFSZ`: the sparse arena was 2^48 bytes a rank | The heaps are sized to fit. Offsets are never used twice, so they can run out; windows then lie in private memory |
| `ulimit -v` | The engine mapped every window, and failed | It maps up to half its limit, and reaches the rest through the arena's file |
| Overcommit mode 2 | 8 of 8 ranks got `SIGBUS` in the guest | `fallocate` at allocation, and `MPI_ERR_NO_MEM`. Not in other modes, where it would undo first touch |
| Yama scope 2 | `MPI_ERR_RMA_RANGE` at first use | An error at creation that names it, seen in the guest |
| A PID namespace for each rank | The engine took the rank's pid for one of its own namespace | The rank locks a byte of the arena, and `F_GETLK` translates the pid |

Under Yama a rank could hand the engine its own `/proc/self/mem`. That needs a socket to pass it, and a call for
each block, so it was not built.

## `MPI_Alloc_mem`, attach and detach

Each piece was a mapping: a trial `mmap`, the real one, a fault for each page, and a hole punched at the end. Pieces of
like size now share slabs, and 64 MiB of empty slabs are kept. `std::pmr::unsynchronized_pool_resource` would have been
less code, but it gives no memory back until it is destroyed.

Attach and detach each waited for the engine. Posting them to the outbox without waiting fails: a remote put could be
served before the outbox is read. They now go in a log that the engine reads before each access to that window. A detach
must still be final, since an abandoned put may be late, so the two sides do Dekker's handshake on a counter.

Nanoseconds on an EPYC virtual machine, two ranks, three alternating runs:

| | MPICH 5.0.2 | Before | Now |
|---|---|---|---|
| Allocate, fill and free 64 B | 141 to 171 | 76 to 86 | 29 to 54 |
| 4 KiB | 217 to 263 | 32,000 to 35,000 | 55 to 107 |
| 32 KiB | 545 to 688 | 71,000 to 79,000 | 283 to 458 |
| 1 MiB | 12,000 to 16,000 | 1.6 to 1.7 million | 8,800 to 12,400 |
| Attach and detach | 23 to 28 | 2,100 to 3,400 | 154 to 199 |
| The same, with 20,000 regions | 23 to 26 | 2,700 to 4,300 | 836 to 933 |

From 32 KiB the time is the fill's. MPICH's attach takes the same time however many regions there are, so it can hardly
record them. Ours keeps three ordered maps: the rank's for overlaps, the engine's for bounds, and one that holds pages still.

## What the guards cost `MPI_Win_allocate`

With 16 ranks on a machine the call took 600 µs, against 225 at `b46cdb6`. A quarter of all samples were workers spinning for the kernel's lock on the engine's mappings:
each mapped its rank's window at the same moment, and a guarded mapping is three calls.

| Option | Why not, or why |
|---|---|
| No guards in the engine | Still two calls for each rank under one lock, and an unmapping that interrupts every worker's core |
| Map each rank's heap in stretches that windows share | Helps only windows smaller than a stretch |
| **Map a window when the engine first needs its bytes** | Chosen. On one machine that is often never |

A mapping can then fail after the window exists, so the engine falls back on `pread` and `pwrite`. That replaced the rank's second offer by `process_vm_writev`, and such a window keeps its gate.

| µs, 16 ranks | `b46cdb6` | `143720d` | Now |
|---|--:|--:|--:|
| Allocate, between barriers (Zen 5, busy host, four runs) | 161 to 228 | 470 to 590 | 103 to 124 |
| Free, likewise | 239 to 275 | 481 to 567 | 256 to 315 |
| Allocate on four stand-in machines, likewise | 286 to 392 | 480 to 588 | 269 to 316 |
| Allocate straight after a free (Zen 3, idle, three runs) | | 606 to 630 | 238 to 266 |

Without barriers, a call also waits for the slowest rank's free. What is left there is each rank punching its hole in the one file, under the inode's lock.
