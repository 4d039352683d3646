# Cancelled sends cost their receiver quadratic time

**Found by** a tester (a model).

**How it showed.** 60,000 cancelled sends held the receiver up for 5 s or more. Receiving them took 0.1 s.

**Cause.** It searched all unmatched messages for each withdrawn offer.

**Fix.** The index of offers that may be pushed now has every offer that can be withdrawn.

**Cost.** One more entry in that index for a long message that comes before its receive. It was not timed.

**Tests.** `messages/many_cancels`.
