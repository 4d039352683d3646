# The engine of a finished job refused the next

**Found by** a tester (a model).

**How it showed.** Hosts ran `mpiexec --self` several times in a row. One that finished first was told that the job was already running.

**Cause.** An engine refused every call that had the key.

**Fix.** It refuses only a call for the same job, and only until another machine may have left that job. Other callers wait for the port, up to `--start-timeout`.

**Cost, and what is left.** A different job that is started beside a running one fails on a host with a free port only at `--start-timeout`.

**Tests.** `RollCallTest.TheSameJobAgainWaitsForAnEngineThatIsEnding` and `AnotherJobWaitsForARunningEngine` force the race. Case `launch/next_share` meets it by chance.
