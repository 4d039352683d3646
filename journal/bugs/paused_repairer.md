# A refused `MPIX_Win_repaired` had saved its writes

**Found by** a tester (a model).

**How it showed.** A holder was paused in the call's second round trip, and got `MPIX_ERR_LOCK_LOST`. Its sum stayed, and was in no report. It redid the epoch as the manual says, and the cell was 2.

**Cause.** The call was a flush, a `Repair` record and another flush. The first saved the writes, and the second decided the result.

**Fix.** The flush's `Confirm` names the reports to retire, so one record does both, and the usual cut decides whether it counts. The call still waits for the target to have it, but a loss then is the next call's news. `Repair` is left only for restores, as `Restored`.

| Option | Verdict |
|---|---|
| Let the first flush decide, and keep `Repair` | A pause between the two would leave the repair saved and its report open. The next holder would put a dead rank's task back a second time |
| Send `Repair` first, and keep it at the target until a `Confirm` | More state, and another thread's flush could confirm it |
| **Put the reports into the `Confirm`** | Chosen |

**What no runtime can do.** A tester (a model) cut the repairer off just after its flush had arrived. The call succeeded, and the next holder still found the report, with the repair in doubt. Before, the same reports came with `MPIX_ERR_UNREACHABLE`.
We kept the success. The caller cannot tell that run from one in which its `Confirm` arrived and only the answer was lost, and an error in that one is this bug again. `epochs/repair_unheard-during` is in `open/limits.txt`.

**Nor can the target do better.** Take the run of `during`, and one in which the flush's answer is lost too. The target receives the same packets in both. In the second the call must fail, and a caller that has taken over the dead rank's task then drops it, so the report must stay.
The next holder must be served within 5 s, however long the cut lasts, so it finds that report in both runs. Further messages only move the cut to the last of them. Of the two possible errors, a repair that is offered twice is the one that the flags reveal.

**The first argument proved less than we claimed,** as a model found by reading the test. It covers a holder that looks during the cut, but the test looked after it. By then the `Confirm` had come, and the target had dropped it, since its epoch was over.
A target now remembers an exclusive epoch that it reclaimed in doubt, for as long as that epoch's report stays, and a late `Confirm` of it retires the older reports. It does not if a `Revoke` had left, since that call may have failed. This adds nothing to a healthy epoch.

**Cost.** Each `Confirm` is 8 bytes longer.

**Tests.** `epochs/paused_repairer`, `epochs/repair_unheard`, `ServerTest.ARepairThatComesAfterItsReclaimCountsUnlessItsLockWasRevoked`, and `ServerTest.ARepairThatCountsDuringARevocationAlsoRetiresItsReport`. The simulator's ranks repair in the new way.
