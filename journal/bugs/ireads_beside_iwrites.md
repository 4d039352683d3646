# A nonblocking collective read hung beside nonblocking writes

Found by a model that stressed its fix of [guest_with_lock](guest_with_lock.md).

**How it showed.** With no fault, ranks under windows' locks began several writes, and reads of the same bytes. Their wait never ended. That took atomic mode, or a rank with no lock. That fix made it possible with a lock at every rank too.

**Cause.** The read waited for bytes that another rank had locked for a later write. Each of its tries took away its own rank's lock for an earlier write, and the later one waited for that.
It is [the cycle that blocking calls had](beside_iwrites.md), but only those counted as waiters.

**Fix.** The read counts as one for as long as its bytes are not free.

**Cost.** Nothing, unless a read waits.

**Test.** `files/ireads_beside_iwrites`, which hung in 2 of 6 runs before the fix.
