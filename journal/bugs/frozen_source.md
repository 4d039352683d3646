# A restore waited for a source that froze while it sent

**Found by** a tester (a model).

**How it showed.** The restore took 31 s, beside a healthy copy.

**Cause.** The registrar passed over a silent store that had an order, but not over a silent source.

**Fix.** It orders the segment again from the other copy, which ends the first transfer. A repair now passes over a silent partner too, as a save did.

**Cost.** None.

**Test.** `checkpoints/frozen_source`, and `RestoresFromTheOtherCopyWheneverTheSourceFallsSilent`.
