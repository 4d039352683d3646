# `TIDELOCK_PREVIOUS` skipped an attempt that had run

Found by the churn test.

**How it showed.** In 2 of 12 runs under churn, an attempt was not given the one before it. A tester saw an attempt run to its end behind a cut, and be skipped.

**Cause.** The variable came from the agreed result. The first machine starts its ranks without waiting for anybody to hear that the attempt is prepared.

**Fix.** An attempt also looks for the `.prepared-` files, which are made before any rank starts. They are now synced by then too.

**Cost.** Two syncs of folders before an attempt's ranks start.

**Tests.** `test_an_attempt_is_previous_though_no_other_machine_heard_that_it_ran`.
