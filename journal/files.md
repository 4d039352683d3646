# MPI-IO

## The problem

HDF5, netCDF-4 and PnetCDF built against Tidelock and then could not create a parallel file, so an ocean model could not write its output.
They call 20 routines. ROMIO has 32,000 lines and is no longer built on its own. So `src/mpi/file` is our own, in about 2,100 lines.

## Merging

Eight ranks writing 1,000-byte rows of a shared 8 MB field took 36 ms with a `pwrite` for each row, and 2.9 ms merged. Reading took 0.7 ms either way. So writes merge whenever
blocks are small, and reads only when reading through the gaps would cost over three times the data.

| Choice | Instead of | Why |
|---|---|---|
| Chunks of 1 MiB at fixed offsets, dealt round the machines | One contiguous domain for each merger | A chunk stays in the cache between assembly and `pwrite`, and matches a stripe. Not compared by measurement |
| Each rank tells each merger once what it has in which chunk | An all-to-all in every round | A rank skips the rounds that are not its own, so pieces terabytes apart cost nothing more |
| Pieces travel as strided runs | Lists of offsets and lengths | 8-byte cyclic blocks: 2.4 ms to write 8 MB, against MPICH's 126 and Open MPI's 886 |
| A bitmap of the covered bytes | Comparing the sum of the pieces with their span | Overlaps and holes can cancel in the sum, and rubbish would be written to the holes |
| Each rank cuts its read at the file's size first | A reply that says how much was there | It saves a message in each round |
| The collectives' own coroutines | A state machine | The nonblocking forms, and giving up when a rank dies, came with them |
| A chunk is written while the next one's pieces travel | Receive, then write | 60 MB on four machines: 35.3, 36.7, 37.4 ms before, and 31.3, 32.9, 34.1 after. No change on one machine or for smaller fields |

A large write is then within 10 to 30% of one process writing the same bytes, because ext4 holds the file's lock for each buffered write. That is why it is 1.9 times MPICH's speed and
cannot be much more. A small one pays for two allreduces: one to choose the way, and one so that every rank learns of any error. The shared host's speed varied twofold between
series, so only figures from one series compare.

## No write touches a gap

ROMIO writes fine-grained data by reading a span, patching it and writing it back under a lock. That is safe only if every other writer locks too. Here it would be worse: a rank that is
paused with the lock stops everybody, and one on an expelled machine wakes up and writes old bytes over its neighbours' new ones. So there is no such write, and this is the price (eight ranks, ms):

| Pattern | A `pwrite` a block, as first shipped | Through a mapping | MPICH | Open MPI |
|---|--:|--:|--:|--:|
| Collective, 131,072 blocks of 8 B, half of the span left out | 52 | 17 | 7.9 | 69 |
| Independent, the same number, interleaved | 298 | 125 | 3.4 | 357 |
| Independent, 8,000 rows of 1,000 B | 32 | not used | 14 | 37 |

The second column maps the file and has the kernel scatter into it, so a full disk is an error and not `SIGBUS`. I expected 50 times and got 2.4 to 3, and dropped it.

That attempt mapped 1,024 blocks at a time, and took a fault for each page. The one that ships maps up to 1 MiB, and has the kernel fault it in with one call. One process, 131,072 blocks of 8 B, in ms on ext4:

| | A `pwrite` a block | Plain stores to a mapping | **The kernel scatters** | Read, patch and write |
|---|--:|--:|--:|--:|
| New file | 242 | 4.0 | 6.5 | 0.4 |
| Cached pages | 355 | 0.14 | 2.1 | 0.14 |

Plain stores lose because a disk error or another's truncation would kill the rank. With eight ranks and a new file (`calls 'file-gaps.*'`; ms, two runs on a busy host, one for the old code):

| Block | Collective: before | Now | MPICH | Independent: before | Now | MPICH |
|---|--:|--:|--:|--:|--:|--:|
| 8 B | 149 | 7.1, 7.4 | 11.8, 11.9 | 210 | 8.2, 10.9 | 7.3, 6.8 |
| 128 B | 17 | 5.2, 4.0 | 2.8, 2.5 | 17 | 10.2, 10.7 | 5.5, 5.3 |
| 1,000 B | 6.5 | 4.2, 4.6 | 1.7, 1.4 | 6.6 | 6.6, 5.8 | 6.1, 5.3 |
| 4,000 B, not mapped | 4.5 | 4.3, 3.4 | 1.3, 1.3 | 4.7 | 4.9, 4.0 | 6.3, 5.2 |

What is left is the kernel's work for each new page, about 6 µs, which one large write over the gaps does in bulk. `fallocate`, reading first and `MADV_HUGEPAGE` changed nothing. Smaller chunks, for more mergers, helped only the 8 B row (7.2 to 5.1), and were left out.
A mapping is safe only where all writers share one copy of each page, so network file systems keep a call for each block.

## Smaller decisions

- **Closing flushes.** The standard says so, and here machines die. ROMIO does not. Open, write 8 kB and close took 1.0 ms in both.
- **Opening and closing end in an agreement.** An allreduce can fail at only some ranks, and those with a handle would then wait in `MPI_File_close` for those without.
- **Setting a view sends nothing.** HDF5 sets two for each write. It must reset the shared pointer, so each view gets a new slot in the pointer's file.
- **The shared pointer is a file, not a window.** A window would cost every open a collective, and would die with one rank.
- **No thread for nonblocking calls.** A second thread would keep `MPI_Win_create` from moving pages.
- I first let filetypes run backwards, since the walk does not care. MPICH's tests ask for an error, as does the standard.
- NFS clients may write whole pages and cache sizes, so there every access takes a lock. No NFS server was at hand.
