# A drop kept the memory of earlier, larger saves

**Found by** a tester (a model).

**How it showed.** After saves of 128, 128 and 1 MiB in the background and a drop, the engine had 511 MiB.

**Cause.** A drop freed twice the size of the last copy.

**Fix.** Whenever a store's copy shrinks, moves away, is abandoned or is dropped, it frees twice the difference. A first version counted that for the whole store, and kept 129 MiB: one segment found the pool empty before the other had given its blocks back.

**Cost.** A name that grows again needs fresh pages.

**Test.** `checkpoints/drop_after_shrinking`.
