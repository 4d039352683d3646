# Under an outer namespace's `/proc`, a dead rank's put followed news from the kernel

**Found by** a model, in [the trials of dying ranks](../checks/dying-ranks.md).

**How it showed.** `epochs/told_by_kernel` lost its write under `unshare -pf`.

**Cause.** The engine confirms a death in `/proc`, and had no way to find a rank in one with other numbers. So it did not look. Its other readers did, and saw strangers: it read their maps and load, and set their `oom_score_adj`.

**Fix.** `base/proc` is the engine's one way into `/proc`. A pidfd's `fdinfo` gives a process's number there, and `NSpid` gives a thread's number here.

Mounting a new `/proc` needs rights that a job may lack, and refusing to start would break jobs that work.

**What remains.** A kernel with no `pidfd_open` (before 5.3, unless backported) cannot name the process, so there the engine sees nothing under an outer `/proc`, as before.

**Cost.** With its own `/proc`, one read of `status` in a process's life.

**Test.** `epochs/told_under_outer_proc`.
