# An expulsion waited for a machine that had slept

**Found by** the simulator.

**How it showed.** A call waited 66 s with `--expel-after 30`.

**Cause.** Only the lowest live machine proposed. If it had been paused with its clock, it counted the silence afresh.

**Fix.** Any machine proposes once its suspect is overdue by a ballot's patience for each bit of its place among the live.

With more proposers, the random test of Paxos met a run that it had always allowed: a machine removed in view 1 heard of one view 2, while the last living member decided another. A removed machine takes no part, so the test now compares only those that were still members.

**Cost.** Rival ballots, which cost time and never safety.

**Tests.** The simulator's `--patient --seed 612007054`.
