# Trials of compressed transfers

Background saves, repairs and restores compress their pieces. These trials found no fault in that, and one test that it had weakened.

## What held

- The existing tests passed, once each: 102 unit tests, 114 of the contract, the disk and the simulator's saves, 25 checkpoint cases, 16 of the audit programs, and 90 of the ensemble.
- `every_kind_of_data_survives_one_machine_after_another` is new, and passed 11 times of 11. It saves doubles, floats, NaNs, zeros and noise in the background, in sizes that are no multiple of 8, and then twice with scattered changes. It checks every byte after each of five losses. With a decoder that drops the top byte of seven-byte errors it fails, already at a save.
- The code alone ran under ASan and UBSan with no finding. Of 10,000 inputs at every alignment, 6,242 were compressed, and all came back whole. Of 197,260 random or mutated codes it accepted 52,083, since it has no checksum and checks only lengths.

## Tests whose data now compresses

- `RestoresAheadOfMostRepairsAndThenFinishesThose` bounds the bytes sent before a restore ends. It passed even with restores queued behind all repairs. It now saves data that does not compress, and that fault fails it: 32 MB against the same bound of 21 MB.
- Credit counts plain bytes, so a transfer has as many pieces for a fault to fall between. Saves that block are not compressed while they read their window.
- `size_but_changed` strikes 25 ms into a restore of 4 × 128 MiB of equal bytes. Whether that restore still lasts so long was not measured.
- The ensemble's test of a thin link still sees its machine left. The tests of slow machines save nothing.
- The simulator's segments have 48 words, and compression starts at 256. So only the unit tests' stores and real processes reach it.

## The cost on loopback

These are medians in ms, on four stand-in machines. The two builds took turns on eight cores that other tests shared. A time limit cut off the last compressed round of both series.

| | Busy cores, plain | Busy cores, compressed | Calmer, plain | Calmer, compressed |
|---|---|---|---|---|
| `background_saves`, 8 × 16 MiB of noise (12 to 18 saves) | 99 | 136 | 85 | 84 |
| The same with a sine wave | 102 | 98 | 76 | 74 |
| `checkpoints`, restore of 4 × 64 MiB (2 or 3 runs) | 54 | 88 | 23 | 23 |
| `checkpoints`, save that blocks | 273 | 319 | 112 | 110 |

Single background saves took from 37 to 950 ms. The calmer series shows no cost, but the noise could hide tens of percent.
