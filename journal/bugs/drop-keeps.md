# A drop freed no memory when segments were small

**Found by** a tester of checkpoints (a model).

**How it showed.** After 399 of 400 checkpoints of 1 MB were dropped, each engine still had all 766 MiB.

**Cause.** Blocks under 2 MiB came from the heap, which keeps what is freed below a block that is still in use.

**Fix.** Blocks of 64 KiB and more are mapped, and so go back at once. Smaller ones stay in the heap for later checkpoints.

**Other ways.** `malloc_trim` after each drop would stop the engine's other threads while it walks their heaps.

**Cost.** A save of such a segment faults its pages in each time.

**Tests.** `recovery/drop_keeps`.
