# MPI_Win_lock_all let a rank load a dead rank's segment

**Found by** a tester of the core (a model).

**How it showed.** On a shared window, the segment's owner died in mid-update. A waiting `MPI_Win_lock_all` succeeded, and its rank loaded torn data. It was also let in beside a live exclusive holder.

**Cause.** The call passed over a dead owner, on the grounds that nobody can lock its segment. But the segment stays mapped, and its lock and reports go with the owner.

**Fix.** The call fails once on each rank, with `MPIX_ERR_PROC_FAILED`, for each dead rank whose segment is not empty. If there is an unseen report as well, that is told first, by a call of its own.

**Other ways.** My first fix told of both in one failure, to spare a test that expected the second call to succeed. A tester of the fixes (a model) showed that this masked the death, just as in [masked-report](masked-report.md). That test now expects both failures. Failing for ever would take the other segments from the survivors. Failing only if the segment was locked at the death would need its lock to outlive its owner.

**Cost.** A program that goes on after such a death must repeat the call.

**Tests.** `epochs/dead_segment`, and with `live`; `epochs/masked_segment`.
