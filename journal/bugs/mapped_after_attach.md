# Shared memory that is mapped into attached addresses is not seen as an alias

It is fixed from Linux 6.11 on, if the mapping lasts until the reports are counted. The rest is **open**.

**Found by** a tester (a model), by reading.

**How it showed.** A rank attaches a private page, and later maps there a page that another rank exposes. It stores under its own lock. A dead origin's range in the other window had flags 0, so a rollback undid that store.

**Cause.** A region was looked up once, after its attachment. Nothing tells the engine of a later `mmap`.

**Fix.** A count that has reports to give looks up its window's addresses again. If they hold shared memory, so do all of the machine's windows on a program's own memory. Mappings of the arena are left out, since the library makes those wherever it likes, even inside a region that spans all addresses.

| Way | A count, on private memory | On shared memory | Outcome |
|---|--:|--:|---|
| Before | 0.01 ms | 0.015 ms | |
| Read each rank's `/proc/PID/maps` | 2.8 ms | 101 ms | Built and dropped. It works on every kernel, but the engine's thread does nothing else meanwhile, and that time grows with the ranks and their mappings |
| **Ask only about the windows' addresses, by `PROCMAP_QUERY`** | 0.02 ms | 0.24 ms | Chosen |

**Cost.** The table has medians of 101 counts of one report, in one run each. There were 32 ranks with 1,000 mappings each, on four busy cores. A window with no report pays nothing.
A count on shared memory now waits for a round of the machine's servers even after [the turns](../turns-of-aliases.md) have begun.

**A regression,** which a tester (a model) found. The first form opened the rank's mappings for each window, and had the kernel seek the next shared one, however far beyond the window. With 1,000 windows and 30,000 mappings in each of four ranks, one count made a healthy machine unreachable.
A rank's windows now share one descriptor, and a window asks only about the mappings that it meets. With 32,000 windows on a machine a count takes 0.04 s, where the first form took 0.37 s and the code before it 0.1 ms. The table's last figure became 0.39 ms. The time still grows with the mappings that windows cover.
The same tester found that ranks which attach all their addresses got `MPIX_RANGE_DIRECT` once `iconv_open` had mapped its cache in each. Mappings that cannot be written are now left out. Only that tester's program checked this.

**Tests.** `reports/attached_alias` with `reserved`, `replaced` and `late`, and `reports/many_mappings`.

## What stays open

| Case | Why | Test |
|---|---|---|
| The mapping has gone again before the count | Both ways failed here, since no trace of it is left. Only `userfaultfd` or `ptrace` would tell the engine of each mapping, and with either a rank's `mmap` would wait for the engine | `reports/attached_alias-reserved-unmapped` |
| A dead rank's delayed put lands on a store through such a mapping | The windows take no turns, since the alias is found only at a count | `epochs/alias_in_write-remap` |
| A second mapping of memory from `MPI_Alloc_mem`, by `mremap` with an old size of 0 | The engine cannot tell it from the library's own mappings of the arena. MPI does not say that such memory is a shared mapping, and on a private one that call fails | `reports/attached_alias-doubled` |
| The mapping has been made read-only before the count | Such mappings are left out | `reports/attached_alias-reserved-sealed` |
| A cost of the fix: 100 windows in each of four ranks, which each span 30,000 mappings, still make a machine unreachable at a count | Each window asks about each mapping that it covers, all in one step | `reports/many_mappings-spanning` |
