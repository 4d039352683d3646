# A helper that sleeps before it writes is killed, with status 0

Found by a tester of the launcher's fixes (a model). Since fixed by [one rule for all leftovers](../leftovers.md).

**How it showed.** A rank's script ends with `(sleep 20; echo result > out) &`. `mpiexec` kills the helper after a second, names it, and exits 0. There is no `out`.

**Cause.** Idle leftovers are taken for monitors ([drained_filter.md](drained_filter.md)).

**Tried.** Each change was built and run.

| Change | The helper | With `sleep 40` | `while sleep 5; do date; done > log &` |
|---|---|---|---|
| Any killed leftover fails the job | Status 1 | Status 1 | Status 1 |
| Leftovers may idle for 25 s | Finishes | Killed, status 0 | Status 0, after 26 s and not 2 |

**Why it stayed.** The 0.3.0 docs promise that an idle monitor is killed after a second, so that it costs neither the 30 s nor the job's status.
Until it wakes, this helper has done nothing that `(sleep 20; echo result > out; exec sleep 600) &` or a monitor with that period has not. So whatever is done at any moment is done to both.
Failing the job breaks every script with a monitor. A wait delays each of them, and loses the helper that sleeps longer. Leaving both running breaks the promise that nothing outlives the job.
The same docs tell a script to `wait` for such a helper.

**Test.** `operator/sleeping_helper`.
