# An engine could put off its look at new mappings for minutes

**Found by** a model, by reading.

**Cause.** Each survey of a rank's mappings earns a rest of ten times its length. Since [the shared surveys](much_attached.md) those rests added up with no cap, and surveys that cannot wait go on earning them. By arithmetic, 8 s of attaching shared memory left a rest of 72 s.

**What it could do.** It could not stall a report, since a count makes its survey at once. But a private mapping of a file that was attached meanwhile passed for memory, so the engine would have waited for its disk. The owner also made no copies for the engine until then.

**Fix.** A rest ends 100 ms after the last survey at the latest.

**Cost.** Surveys of over 10 ms can take more than a tenth of the time again, while regions keep changing.

**Test.** `Surveyor.RestsOnlyBrieflyAfterManySurveysThatCouldNotWait`.
