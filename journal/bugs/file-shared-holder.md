# A paused shared holder's file write landed after a later holder's

Found by a tester of the files (a model).

**How it showed.** A rank under a shared lock or `MPI_Win_lock_all` was paused, lost the lock, woke, and wrote over the next holder's record. So did the second of two holders in a row that were both paused.

**Cause.** Only exclusive locks got the [file lock and the check](../file-lock-around-the-check.md).

**Fix.** Shared locks get both, and all targets are asked at once. Three kinds need neither, and cost what they did: a lock on the rank's own window or a shared one, which never passes on; a target that `MPI_Win_lock_all` has not used, which is not locked; and `MPI_MODE_NOCHECK`, which promises that no exclusive holder follows.
A shared lock that ended only with its target or its window refuses nothing, since a program under `MPI_Win_lock_all` must be able to save its results after a death.

**Other ways.** Trusting an answer that is younger than a lease would save most round trips, but not be right for a machine that is paused together with its clock.

**Still open.** If the holder's whole machine is frozen until the lock passes on, and the target's machine then crashes, the news of the loss dies with it. The holder sees only a death, and writes.
Refusing after every death would close that, and break the promise that independent calls work after one. A rank cannot tell a freeze from its own work; its engine could, unless the clock stood still too. That was not built.

**Cost.** A write of 4 bytes under `MPI_Win_lock_all` took 2.2 µs. It takes 6.1 µs once a target on the same machine has been used, and 22 µs with one behind loopback TCP (best of five runs of 4,000, on a busy host).
Collective writes under such a lock are not merged. After a used target has been silent, or the lock was lost, the program must unlock before it changes a file.

**Tests.** `clients/shared_successor-reversed`, `clients/saved_after_death`; the scenes `lock_all` and `second_writer` of `clients/late_change`. `clients/frozen_sharer` is expected to fail.
