# Three nonblocking collective writes hung

Found by a tester of the clients (a model), with no fault.

**How it showed.** Under any window's lock, ranks began several writes of interleaved cells, and their `MPI_Waitall` spun for ever. That took pieces of different lengths, or a program's lock that names no process.

**Cause.** A rank's first write needed bytes that another rank had locked for the third. Each of its tries took away its own rank's lock for the second, which so never ended. The third waited behind the second, and the other rank's turn waited for the third.
It is [the cycle of blocking calls](beside_iwrites.md) and [of reads](ireads_beside_iwrites.md) once more, with a write as the one that takes the lock away.

**Fix.** A write is *stuck* once it has tried for its bytes in a turn in which no rank got any. It then counts as a waiter, so later writes go on meeting, and the other ranks' turns end. The later ones still try for their bytes, and so are refused in time, but keep no lock for a turn until it has its own.

| Other way | Why not |
|---|---|
| Stuck after any failed try | Writes whose ranks overlap fail tries in every turn. All later writes would then meet in vain each time |
| Later writes try for no lock until the stuck one has its own | This was built, and a tester (a model) broke it. A write to free bytes waited too, and four behind a paused holder were refused after 12 s and not 3 |
| Keep the parked lock if a try is in vain anyway | Two ranks that each need the other's bytes would wait for a third that computes |

**Cost.** 256 writes at once by four ranks took 0.09, 0.20 and 0.07 s in the three forms of `files/rival_iwrites`, and 0.09, 0.17 and 0.07 s before. That is one run each.

**Open at the time.** Under a window's lock, a write to free bytes waits for an earlier one that is stuck, for up to 3 s if a program's lock is the cause. Before the fix it did too, since each of that one's tries took its lock away. A tester (a model) found it. No fix was tried. `files/queue_behind` with `locked` was expected to fail. It holds with [the later rule for parts](../files-unrelated-lock.md).

**Tests.** `files/three_iwrites`, and with `ofd`. Both hung before the fix. `files/queue_behind` failed with its first form.
