# Checks of the directory, the data path's parts and the simulator

## Fresh seeds

None of these 20,000 failed at 772dd16. They take two minutes on six cores. The three seeds that were open are [fixed](../simulator.md#three-seeds-in-which-a-machines-word-was-ignored).

| Arguments | First seed | Seeds |
|---|--:|--:|
| None | 1320000001 | 8,000 |
| `--patient` | 1320008001 | 3,000 |
| `--fatal-errors` | 1320011001 | 3,000 |
| `--nesting sound` | 1320014001 | 2,000 |
| `--bypass` | 1320016001 | 1,000 |
| `worlds` | 1320017001 | 2,000 |
| `worlds --fatal-errors` | 1320019001 | 1,000 |

Nor did 15,980 that were aimed at those fixes: freezes and cuts of 35 s that hit half or more of 4 to 20 machines, and random plans on 5, 7 and 12.

## The cost of splitting the data path

One measurement on a crowded machine had put it at 12%. That did not repeat, and reading found only one more table lookup and a few calls for each record.

| Measure | Before (d38dcec) | After (372d25e) |
|---|--:|--:|
| Instructions of `simulator --seeds 40`, by Cachegrind | 5,174 million | 5,188 million |
| The same for `crowd --machines 16 --seconds 1` | 336 million | 334 million |
| The ensemble, 16 ranks on 4 machines, 24 members: median of 10 | 3.83 s (3.54 to 4.95) | 3.67 s (3.29 to 4.14) |
| The same with 6 ranks on 3 machines and tiles of 8 cells: median of 8 | 0.94 s | 0.94 s |

The simulator's fingerprints were equal. The ensemble's runs alternated, on six cores of a busy machine.

## What reading found sound

- `Table` publishes an entry, and its chunk, before its size. A rank enters service only after its index is written.
- A link's records can name a new rank only after its amendment, which waits for the membership's lock, and so for the tables to grow.
- A link that opens while its peer becomes final is either refused or closed, although the state is no longer set under the table's lock.
- A link that opens while its peer is given up either has the new generation, or makes `set_generation` fail.
- The ranges of ids do not overlap, and the last ends at 2<sup>63</sup>.

Each rank still walks over all ranks of its family when a machine fails. Nothing here was run under the thread sanitizer, and real engines start no later world yet.

## Changed tests

| Commit | Verdict |
|---|---|
| 10c2056, 360361c, 9c10b50, 6f3e74c, 6f37ac7 | No line with an assertion was removed or changed |
| 372d25e | Only the names of calls changed |
| 2b7fe99 | Stricter by one assertion |
| d38dcec | **Weaker.** A later world's model rank aborted 4 s after a loss, which amid faults would hide an engine that never ended the world. Now it does so only when cut off. None of 11,999 seeds of `worlds` failed; seed 9601 has 1,000 machines, and was not run to its end |

## Programs built with the release

They were built from the sources of 368f791 with its wrappers, and run on the newest library and `mpiexec`. No exported symbol has gone from either library.

| Programs | Runs | Result |
|---|--:|---|
| 82 of the C cases, many with deaths | 115 | All held |
| 12 in Fortran, with `dead_holder` and `shrink` | 20 | All exited with 0 |
| The ensemble: calm, two kills, a crash, a silence with a pause, and spares | 5 | The same answer in each |
