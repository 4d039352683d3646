# A paused shared holder's file write landed after a later holder's

Found by a tester of the files (a model).

**How it showed.** A rank under a shared lock or `MPI_Win_lock_all` was paused, lost the lock, woke, and wrote over the next holder's record. So did the second of two holders in a row that were both paused.

**Cause.** Only exclusive locks got the [file lock and the check](../file-lock-around-the-check.md).

**Fix.** Shared locks from `MPI_Win_lock` get both, and all targets are asked at once. One on the rank's own window or a shared one never passes on, and needs neither.
A shared lock that was never granted, was refused by a report, or ended with its target or its window, refuses nothing, since a program must be able to save its results after a death.

**Other ways.** Trusting an answer that is younger than a lease would save most round trips, but not be right for a machine that is paused together with its clock.

**Open at the time.** `MPI_Win_lock_all` is not confirmed, so a paused holder's change can land after a later holder's. Confirming it [was tried, and was worse](file-fence-too-wide.md).
Programs keep that lock for a whole run, with no thought of files. A rank that cannot reach a target cannot tell whether the target is down, or is granting the lock to another beyond a cut. So it must either refuse every write after any silence, or risk a late one.
And only an answer from every used target, inside the file's lock, orders a write.

If a shared holder's whole machine is frozen until the lock passes on, and the target's machine then crashes, the news of the loss dies with it. The holder sees only a death, and writes.
Refusing after every death would close that, and break the promise that independent calls work after one. A rank cannot tell a freeze from its own work; its engine could, unless the clock stood still too. That was [built later](file-last-late-changes.md).

[Intents](../intents.md) have since given `MPI_Win_lock_all` one place to ask.

**Cost.** A write of 4 bytes took 2.2 µs. With a shared lock to confirm it takes 6.1 µs if the target is on the same machine, and 22 µs behind loopback TCP (best of five runs of 4,000, on a busy host).
Collective writes under such a lock are not merged. While its target is silent, or after the lock was lost, the program must unlock before it changes a file.

**Tests.** `clients/shared_successor-reversed`, `clients/saved_after_death`; the scene `second_writer` of `clients/late_change`. Its scenes `lock_all` and `group_all`.
