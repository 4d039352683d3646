# Shares without the scheduler's job id

Found by a tester of the launcher (a model).

**How it showed.** A batch script that started its own share directly, and the others by ssh, was told that their job ids differ. 0.1.0 ran it.

**Cause.** ssh drops the scheduler's variables, and the fix of [stale_job.md](stale_job.md) compared an absent id with a present one.

**Fix.** Ids are compared only where both hosts have one. So the id is no longer part of the job's own, which every share must work out alike.

**Cost, and what is left.** A stale share with the same command, key and hosts can join if either side has no id. Two scheduler jobs that agree in all those have the same id for `tidelock`.

**Tests.** Case `operator/half_scheduled`; `test_shares_of_different_launches_do_not_join`, which now gives both shares an id.
