# Keeping copies compressed

**The problem.** Saves needed five times the state: the arrays, two copies and two drafts. Four ranks of 256 MiB on a machine of 4 GiB failed with no fault. Only the network carried compressed bytes, and that code left 69 to 98% of real ocean fields. After a loss the bytes crossed the network twice, once for the repair and once for the restore.

## The design

Each piece of 64 KiB is coded once, at capture. Those bytes are the first copy, the packets and the second copy.

| Question | Options | Choice |
|---|---|---|
| Where do pieces of any length lie? | Each in its own block of the heap, whose arenas keep what other threads free. Each in its own mapping, which passes `vm.max_map_count` on a large machine. One after another in pages of up to 2 MiB | **Pages.** They come from the same pool as before, and are huge pages. After a commit, a page that is over an eighth replaced is emptied |
| Which code? | Try both on each piece, which doubles the pause. Guess from a sample. Compare both now and then | **Compare,** on every piece at first and on every 16th while the winner stays. A piece that the winner cannot shrink by a fifth starts a comparison |
| How is a change found without decoding the old piece? | A hash, which is not exact. Coding first and comparing the codes, which is slow for what has not changed. Samples | **15 words are kept with each code.** If over a quarter differ, the piece is coded afresh. Otherwise it is decoded and compared, so *unchanged* is always exact |
| A few changes in every piece of noise | Replace the pieces, which doubles the memory. Log them | **The log stays,** for plain pieces. A compressed piece is coded again, but still travels as its changes if those are shorter |

A piece is copied before it is coded, since the program may store into a mapped window meanwhile. The folder's format is unchanged: the disk's threads decode and encode.

## A restore is the repair

Putting the repair off until a restore may come would lengthen the time with one copy. So it starts at once, and starts again, once, when a restore arrives whose ranks could hold the new copies. In the simulated job the bytes between machines are then under 1.1 times the lost ones. It has not been timed on real links.

The restore still waits for the name's other lost copies, so that two copies exist when it returns. It goes ahead of them only if they are queued behind other names.

## Figures

`bench/large_state 128 4 KIND`, with 4 ranks on 2 stand-in machines that shared four cores of a busy host. These are the two warm saves of one run each, in milliseconds, for 0.5.0 and then for this design. They are too few and too noisy for the manual. The ocean files are MITgcm's restart files of `global_ocean.cs32x15` and `tutorial_global_oce_biogeo`.

| Data | Peak over state | Pause | Until safe | Unchanged save | Restore |
|---|--:|--:|--:|--:|--:|
| Noise | 5.05 → 5.06 | 41, 42 → 43, 41 | 116, 128 → 131, 115 | 45, 49 → 53, 45 | 62, 61 → 36, 33 |
| Smooth | 5.06 → 1.60 | 39, 41 → 86, 125 | 148, 136 → 102, 135 | 47, 45 → 80, 74 | 62, 63 → 114, 65 |
| cs32 | 5.06 → 3.65 | 70, 61 → 156, 212 | 276, 247 → 218, 290 | 59, 59 → 83, 89 | 44, 44 → 104, 127 |
| biogeo | 5.05 → 3.05 | 84, 78 → 235, 167 | 264, 245 → 295, 255 | 58, 87 → 78, 84 | 76, 49 → 58, 112 |

**What it costs.** Where data compresses, the pause is two to three times as long, and a restore from the rank's own machine up to three times. The time until a save is safe is about the same on loopback, since the coding has only moved into the pause.

With 4 ranks of 256 MiB on each of two machines, every offer saved, and `ulimit -d` on the engines, one run each:

| Data | Groups on a machine | The engine's limit | Peak over state | Saves that failed |
|---|--:|--:|--:|--:|
| Noise | 4 | 2.9 GiB | 3.52 | 0 |
| cs32 | 4 | 1.9 GiB | 2.63 | 0 |
| cs32 | 1 | 2.9 GiB | 3.60 | 0 |

[Saving where memory is short](short-of-memory.md) and [copies beside epochs](copies-beside-epochs.md) take it from here.
