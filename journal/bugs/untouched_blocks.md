# Blocks that were not yet filled did not count against the memory

**Found by** a tester (a model), by reading.

**How it showed.** It was not seen to happen. Each of a machine's stores can have 2 MiB mapped and untouched, so 17 of them can pass the 32 MiB that a save leaves free, and meet the kernel's killer in place of `MPI_ERR_NO_MEM`.

**Cause.** The check reads what the kernel has charged.

**Fix.** A block's pages are touched when it is taken.

**Cost.** The same page faults come sooner.

**Test.** `CopyMemory.CountsAsUsedBeforeItIsFilled`. No control group was tried.
