# A nonblocking collective file call ignored another rank's lock

Found by a review of the manual (a model).

**How it showed.** Rank 2 held the lock for a collective read. Rank 0 read its part, and a paused former holder then wrote those bytes.

**Cause.** Only blocking calls waited for earlier holders at ranks without a lock.

**Fix.** The ranks of a nonblocking read meet until each has found its bytes free. Two forms stay open. In atomic mode and on NFS a rank reads before it hears from the others (by reading). And an unlock writes its rank's part although another rank's lock is lost: waiting for that rank could deadlock, and refusing would fail right programs. No code was tried for those.

**Cost.** Two more exchanges in a nonblocking read of which only some ranks hold locks.

**Tests.** `files/guest_part`, whose form `write` is expected to fail.
