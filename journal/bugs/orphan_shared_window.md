# A shared window that nobody freed kept its memory until the job ended

**Found by** a tester (a model).

**How it showed.** Each member of an ensemble filled 64 MiB from `MPI_Win_allocate_shared`, and finalized without freeing it. The eighth started with 448 MiB of the others' in memory. Killed ranks left theirs too.

**Cause.** Only a rank's `MPI_Win_free` gave those pages back. A dynamic window's log of regions stayed in the same way.

**Fix.** `Expose` names the block and how many ranks share it. The engine frees it when that many have ended with the window still exposed.

| Option | Verdict |
|---|---|
| Free it when the engine's last window on it closes | A rank can die before a slower one has exposed its part. And under `ulimit -f` a freed block is reused, so a late punch would zero a living window |
| Tie a file lock to each mapping | It needs a second descriptor of the arena, and closing that drops the lock by which the engine finds a rank in another PID namespace |
| **Count the ranks that ended with it** | Chosen. A rank that has forked is not counted, since its child shares the memory and must not read zeros |

**What remains.** The memory stays if one of its ranks forked, or freed the window alone behind a cut. A child from `_Fork` or a raw `clone` is not seen.

**Cost.** A lock and a map entry for each shared or dynamic window.

**Tests.** `windows/member_shared_window` and `windows/orphan_shared_window`.
