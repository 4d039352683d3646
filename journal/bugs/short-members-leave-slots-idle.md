# Members of one second leave slots idle

Found by a tester (a model).

**How it showed.** Slots were 77% busy, where they had been 96%. With 1,000 members on 32 slots, one run gave 74%.

**Cause.** Each attempt waits 250 ms for a `SIGTERM` that [reached its ranks first](scancel-marks-members.md).

**Fix.** None yet. The wait could be skipped for a rank that had no children and did not catch the signal; that is untried.

**Cost.** 250 ms for each attempt, or 500 ms with a check.

**Tests.** `ensemble/idle_slots`, which is expected to fail.
