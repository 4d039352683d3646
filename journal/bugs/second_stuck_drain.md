# A host that had joined again was not drained (open)

**Found by** a tester (a model).

**How it showed.** In a random history of crashes, cuts, drains and joins on six hosts in three domains, a host with no rank was still draining after 20 s. No machine was slow, and every checkpoint that was looked at had two copies.

**Cause.** Unknown. The same history showed it once more in 19 runs, but in none of the 16 among them that printed what held the stores back. So it is not known whether the stores or the retirement waited.

**What was tried.** `DrainsAHostHoweverOftenHostsHaveLeftAndReturned` plays such histories on the stores alone. It held for 6,000 seeds, and for 15,000 with idle names. No test shows the bug.
