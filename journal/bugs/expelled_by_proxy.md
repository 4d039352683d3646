# An expelled machine evicted a rank, or aborted the job, through another

**Found by** a tester (a model). A frozen host was expelled, and woke while its rack was cut off for 2 s. Its rank's eviction killed rank 0, and its abort ended the job.

Only a datagram's sender was checked, and the other host of the rack passed both on as its own. `b441417d` has two parts.

- An eviction names its origin, as an abort already did. A machine that knows the origin to be expelled ignores both.
- That alone would leave the host that has not heard to obey them. So after a silence of nearly `--expel-after`, `Doubts` drops a machine's aborts, evictions and reports on worlds until newer word has come from a majority. A member repeats them anyway.

Asking a majority before every abort or eviction was rejected. Both must work without one, and an eviction must leave before its caller's machine dies. As it is, only a machine that was nearly expelled waits, for a round of heartbeats.

The tests are `cases/machines/expelled_by_proxy` and `MembershipTest.AnExpelledMachineHarmsNobodyThroughOneThatHasNotHeard`. `test_an_expelled_machine_evicts_nobody`, which `91a1a28b` had deleted without a reason, is back.
