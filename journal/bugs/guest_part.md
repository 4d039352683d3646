# A nonblocking collective file call ignored another rank's lock

Found by a review of the manual (a model).

**How it showed.** Rank 2 held the lock for a collective read. Rank 0 read its part, and a paused former holder then wrote those bytes.

**Cause.** Only blocking calls waited for earlier holders at ranks without a lock.

**Fix.** The ranks of a nonblocking read meet until each has found its bytes free. In atomic mode and on NFS a rank used to read before it heard from the others. That special case is gone, and it reads in such meetings too.

**The write.** An unlock wrote its rank's part although another rank's lock was lost. That rank need not have made the call yet, so the unlock did not know which locks to confirm. Only the last of these was built:

| Option | Why not, or why |
|---|---|
| Wait for the others | They may need that lock to reach the call, as in `iwrite_unlock` |
| Refuse while one of them is stopped | A rank that has lost its lock may have woken by then. And a harmless pause would cost a part, in a call whose errors few read |
| Ask their engines for their locks, and then each target | An engine does not know its ranks' open epochs, so every lock and unlock would have to publish them |
| Gossip each loss | The next holder's write, and its message to the writer, can be faster |
| Keep each loss at its target until the loser has unlocked | It needs a new record for every way in which an epoch or an intent ends, and is lost with the target's machine |
| Always ask the ranks | With no fault at all, the unlock would wait for a rank that computes, or hang on one that waits outside MPI |
| **Ask the engines who has ever lost a lock, and then only those ranks** | Chosen. An engine keeps one word that only grows. A false suspect costs a question, and the answer is the rank's usual confirmation |

**Cost.** Two more exchanges in a nonblocking read of which only some ranks hold locks, and one more in atomic mode or on NFS. An unlock that writes a part makes one round trip to each machine, which was not timed. No other unlock has changed.
After a loss, such an unlock waits for the next MPI call of each suspect. So it hangs if that rank waits for it outside MPI. We preferred that to refusing the part of every rank that computes for long.

**Tests.** `files/guest_part` and `files/unlock_part`.
