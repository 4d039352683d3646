# A slow but allowed path failed every trial

**Found by** a tester (a model) of `2fbccabf`, which had caused it. Beside a full link, one host had round trips of 0.5 s. Locks were lost, and in half of the runs a healthy host was expelled.

**Cause.** A trial takes two round trips, but had the time of one lease. So a path of over 0.425 s gave no alibi, to either end.

**Fix.** A trial has two leases. An alibi takes a run of 5 in place of 8, which the slowest allowed path ends before a complaint is due.

**Cost.** A lossy host passes single trials more often.

**Test.** `cases/links/failed_alibi`.
