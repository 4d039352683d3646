# Under proctrack/pgid, Slurm's signals miss the ranks

**Found by** a tester (a model). **Open;** no fix has been tried.

**How it shows.** `scancel --signal=USR1` reached no rank. A suspension stopped only one of two machines, and the run was lost.

**Cause,** by reading. Such a site signals only the task's process group. The engine has a group of its own, and the agent blocks those signals without passing them on. To pass them on always would give ranks two at other sites.

**Test.** `slurm/pgid_site`, which is expected to fail.
