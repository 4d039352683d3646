# Shared memory that is mapped into attached addresses is not seen as an alias

It is **open**.

**Found by** a tester (a model), by reading.

**How it shows.** A rank attaches a private page, and later maps there a page that another rank exposes. It stores under its own lock. A dead origin's range in the other window has flags 0, so a rollback undoes that store (`reports/attached_alias-reserved`).

**Cause.** A region is looked up once, after its attachment. Nothing tells the engine of a later `mmap`.

**No fix was tried in code.** A count could have every window of the machine looked up again. That would cost each count a reading of all ranks' mappings, would miss a mapping that has gone again, and would not order a dead rank's delayed put.

**A second form.** Memory from `MPI_Alloc_mem` counts as its rank's alone. A second mapping of it, by `mremap` with an old size of 0, left flags 0 over a saved put in 3 runs of 3. It has no test: MPI does not say that such memory is a shared mapping, and on a private one that call fails.
