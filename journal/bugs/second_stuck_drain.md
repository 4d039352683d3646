# An idle machine stayed draining

**Found by** a tester (a model).

**How it showed.** In a random history of crashes, cuts, drains and joins, a host with no rank was still draining after 20 s.

**Cause.** A machine retires only once its news has the same digest as a neighbour's. Each machine drops old news after it has joined four rounds, and the rounds run only while somebody wants them. If they stopped when some machines had counted four and others three, the digests differed until more news came.

The rounds could also stall. A machine that had ended one, and wanted no more, answered with an empty set of machines. That travels without its size, and the others refused it for that. Old news was then kept for longer too.

**Fix.** A machine that would retire but for its digest asks for rounds. An empty set is accepted.

**What was tried.** The checkpoint stores were suspected first. `DrainsAHostHoweverOftenHostsHaveLeftAndReturned` held for 21,000 seeds. The tester's own history did not show the bug in 22 more runs that printed what was awaited, so it is not proved that this was its cause.

The cause was found by reading. To stage it, 16 ranks of one stand-in were killed, that machine was crashed 2.6 to 3.6 s later, and three idle ones were then drained. One was still draining after 15 s in 4 of 41 jobs, and in none of 41 with the fix.

**Cost.** A few more rounds, which travel behind heartbeats.

**Tests.** `AMachineRetiresWheneverTheRoundsHaveStopped`, `AMachineGetsAllTheRoundsThatItAloneWants`.
