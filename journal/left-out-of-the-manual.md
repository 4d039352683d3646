# Figures and details that the manual leaves out

The manual's pages on how Tidelock works were once held to a count of words. They kept every corner and lost the words that explain, so a newcomer could not read them.
They now give the problem before each mechanism, and timings stand only on [the page of figures](../docs/performance.md). This entry keeps what those pages and the reference pages dropped, as it stood at `051b1842`. Nothing here was measured again.

## Starting a world

| Machines | Time until a machine knows of a new world: mean | Longest | Longest of 128 at once |
|--:|--:|--:|--:|
| 9 | 3 ms | 3 ms | 23 ms |
| 32 | 5 ms | 18 ms | 49 ms |
| 128 | 6 ms | 7 ms | 73 ms |
| 1,000 | 15 ms | 16 ms | Not measured |

These are simulated times without faults, from `simulator series --machines N --trials 20`, and 3 trials at 1,000.
The last column is from `simulator rush --machines N --trials 128 --seeds 4`. Votes on a new world go straight to the proposer, and do not wait for heartbeats.

An engine grew by 3.8 KB for each of its ranks that died and was respawned. `TIDELOCK_TEST_DEATHS=1000` makes the series in `tests/worlds/test_engine.py` that long.

## Files

Milliseconds for eight ranks to append or read a tiled 3-D field of 4-byte values, with halos in memory, in ext4's page cache.
Each is the best of two runs of [`compare.py`](../bench/README.md) `--calls 'file-.*'` on 8 cores of an idle Zen 3 host. Open MPI was slower than MPICH when last timed.

| Field: write; read | One machine | MPICH | Four machines | MPICH |
|---|--:|--:|--:|--:|
| 43×82×16 | 0.18; 0.076 | 0.59; 0.48 | 0.28; 0.15 | 0.75; 0.70 |
| 300×200×20 | 1.9; 0.52 | 3.7; 3.1 | 2.5; 1.4 | 4.3; 4.5 |
| 1000×500×30 | 21; 8.0 | 44; 35 | 21; 13 | 38; 37 |

One process writes the largest in 15 ms, and the kernel lets only one write to a file at a time.

Blocks that stay apart took 0.5 to 3.7 times MPICH's time on ext4, in the rows `file-gaps` of `compare.py`.

A write of 4 bytes to the page cache takes 1 µs with nothing to confirm, 9 µs with a target on the same machine, and 30 µs under `MPI_Win_lock_all` on two stand-in machines, on a busy host.

## The Fortran check

These are processor seconds with gfortran 12, from one run each on a busy host:

| Program | Files | Building | The check | Its verdict |
|---|--:|--:|--:|---|
| ROMS (45c8a58c), upwelling | 370 | 164 | 1.2 | ten warnings, for single-precision buffers with a double-precision datatype |
| MITgcm (ad2021c8), `global_ocean.90x40x15` | 838 | 169 | 5.9 | none |
| MPICH's Fortran tests (63a898ed), compiled only | 337 | 54 | 25 | none |

## Window memory and messages

- In a window on a program's own memory, an operation took a few microseconds more while the owner was inside MPI. While it computed or was stopped, each block took about 0.5 µs.
- Bringing in the pages of a mapped file took some 50 µs for each 64 KiB or less.
- On three shared cores, a local lock, put and unlock took 0.08 µs through one of two windows over the same bytes, and 3 µs when it alternated between them.
- Early copies about halved the time of a message or a small collective.

## Details of the protocol

- A `Lock` also names the link generation that its origin knew.
- An unlock in a gate notes the machine's latest stamp, and an echo of any later one will do.
- A rank that leaves a report by finalizing first waits until its other operations have been applied or dropped.
- Using an intent takes a sequentially consistent store. A recall takes two or three records for each rank that may hold the intent, and `IntentNews` is an engine's word to its rank.
- `MPI_Win_unlock_all` costs a further round trip if several of its targets have not yet answered.
- `RankNews` carries the pauses of ranks where datagrams do not get through.
- In a heartbeat, a run of machines that have gone takes three bytes.
- A datagram that the host's own full queue refuses is offered again, as TCP's packets are.
- A machine does not pass on the amendments that it got in bundles.
- Each rank gets two records for a machine's crash, and four for a silence that ends in expulsion.

## The cost of checkpoints

`mpiexec -n N --machines M build/bench/checkpoints MIB` gave these on one 32-core EPYC virtual machine: medians of three runs over loopback, and one earlier run with it limited by `tc`.

| ms | 2 ranks of 256 MiB, 2 machines | 16 of 64 MiB, 4 machines | 1 of 256 MiB, 10 Gbit/s |
|---|--:|--:|--:|
| A plain put of the same bytes | 253 | 144 | 215 |
| Save, all changed; the same after a rest | 302; 364 | 173; 243 | 216; 218 |
| Save, 1% changed in pages; in single words | 51; 60 | 38; 45 | 34; 40 |
| Restore | 83 | 101 | 46 |

In one run of `checkpoints 64 3 2 2` with 2 ranks on 2 machines, `MPIX_Win_icheckpoint` paused for 9 ms with all 64 MiB changed, and a plain copy took 12 ms. A machine's first two saves need fresh memory, and pause for longer.

A save reads the whole window, however little has changed. Where a virtual machine hands free memory back to its host, a save into fresh memory can take ten times as long.

## The cost of checkpoints on disk

`mpiexec -n N --machines 2 --checkpoint-dir DIR build/bench/checkpoints_on_disk DIR write MIB`, and then `read`, gave these on two cores of a busy EPYC virtual machine with ext4.
Each figure is the median of three rounds, and each cell has two runs. The plain rows are every rank writing or reading a file of its own, with nothing cached.

| ms | 8 ranks of 16 MiB | 4 ranks of 256 MiB |
|---|--:|--:|
| Plain writes with `fsync` | 42; 34 | 353; 348 |
| A sync straight after a save | 35; 38 | 276; 208 |
| Plain reads | 47; 43 | 193; 199 |
| A restore in a later job | 94; 89 | 314; 289 |

The benchmark first touches and frees enough memory. Where a virtual machine has handed its free memory back to its host, a sync took up to four times as long as the plain writes.

## The cost of an ensemble

With 1,000 members that each sleep for a second, 32 slots were 95.8 to 96.1% busy. The command, agents and engines held about 8 MiB after a tenth of the run, and 9 MiB after nine tenths.
These are three runs of `bench/members.py`, on four stand-ins on an idle host with 32 AMD EPYC cores.
