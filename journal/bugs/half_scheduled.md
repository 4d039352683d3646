# Shares without the scheduler's job id

Found by a tester of the launcher (a model).

**How it showed.** A batch script that started its own share directly, and the others by ssh, was told that their job ids differ. 0.1.0 ran it.

**Cause.** ssh drops the scheduler's variables, and the fix of [stale_job.md](stale_job.md) compared an absent id with a present one.

**Fix.** Ids are compared only where both hosts have one. A tester then found that two ids could meet through a host with none, and that a scheduler's next job had the same id for `tidelock`.
So such a host takes on the first id that it hears in the roll call, and a scheduler's id adds four digits to the job's, which a host without one does not check.

**Cost, and what is left.** A stale share with the same command, directory, key and hosts can join if it has no id, or if no other has. Outside a scheduler, two such jobs have the same id for `tidelock`.

**Tests.** Cases `operator/half_scheduled`, `rival_ids`, `reused_id`; `test_shares_of_different_launches_do_not_join`, which now gives both shares an id.
