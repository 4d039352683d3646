# A host on which a rank hung failed a large member

Found by a tester (a model).

**How it showed.** A member on three of four hosts stalled six times, because a rank hung on the third. It never left that host.

**Cause.** A stall names no machine, so the suspect is the attempt's first. The member swung between leaving the first host and leaving the second.

**Fix.** After stalls or failed checks in a row, a suspect that missed one of them cannot explain them all. The member then leaves a machine that took part in each. With the default budgets that finds the bad one among four.

**Still open.** A member on more machines, or with fewer restarts, runs out of attempts first. Only the hung rank's machine knows that it is in no call, and a rank that polls or computes looks the same. More attempts [were tried, and cost too much](bad_second_host.md). `ensemble/stalling_host` is expected to fail.

**Cost.** None on a hot path.

**Test.** `EnsembleMoves.AfterStallsOrFailedChecksEachMachineIsLeftInTurn`.
