# A nonblocking collective file call ignored another rank's lock

Found by a review of the manual (a model).

**How it showed.** Rank 2 held the lock for a collective read. Rank 0 read its part, and a paused former holder then wrote those bytes.

**Cause.** Only blocking calls waited for earlier holders at ranks without a lock.

**Fix.** The ranks of a nonblocking read meet until each has found its bytes free. In atomic mode and on NFS a rank used to read before it heard from the others. That special case is gone, and it reads in such meetings too.

**Open.** An unlock writes its rank's part of a write although another rank's lock is lost. That rank need not have made the call yet, so the unlock cannot know which locks to confirm. These were weighed, and no code was tried:

| Option | Why not |
|---|---|
| Wait for the others | They may need that lock to reach the call, as in `iwrite_unlock` |
| Refuse while one of them is stopped | A rank that has lost its lock may have woken by then. And a harmless pause would cost a part, in a call whose errors few read |
| Ask their engines for their locks, and then each target | It would hold, but needs a new protocol: an engine does not know its ranks' open epochs |

**Cost.** Two more exchanges in a nonblocking read of which only some ranks hold locks, and one more in atomic mode or on NFS.

**Tests.** `files/guest_part`, whose form `write` is expected to fail.
