# How passive-target epochs and failure notification interact

Read for this: the Lock section of MPI 5.0's one-sided chapter, and our survey of the fault-tolerance drafts (2011 to 2021) and of
MPICH and Open MPI. What is said of the drafts comes from that survey.

## The problem

A failure notice says "rank 7 is dead". An epoch is state at *another* process, which by definition takes no part. So the notice reaches
the wrong place: the ranks that hear it cannot act on the lock, and the target's program is not listening. Three things follow.

1. **The actor must be at the target, and must know names.** MPICH's ch4 keeps a count and a mode, and Open MPI an anonymous lock word.
   With a perfect detector they still could not tell whose lock to release. Both hang when the holder is killed.
2. **The standard lets everything slip.** `MPI_Win_lock` may return before the grant, and operations may be deferred to the unlock. So
   "the dead rank held the lock" and "it had written these bytes" are facts that only the target knows, while "this flush returned" is a fact
   that only the origin knows. An exact report needs both.
3. **Notices and data race.** A notice travels by gossip and an epoch by a stream. If the notice wins, the target reclaims without the
   origin's last confirmation and reports saved bytes as damaged. If a paused holder's data wins, it lands under somebody else's lock.

## What the drafts leave open, and what we do

| Gap in the drafts | What we do |
|---|---|
| A dead holder's lock is never acquirable (2012), may or may not be (2014), or is not mentioned (2015) | The target keeps named holders and waiters, and reclaims in one pass |
| No time bound | 5 s from the fault, by suspicion. Agreement on who has failed is off that path |
| Fail-stop only: no pauses, no partitions | Three separate mechanisms. A fence at the target gives exclusion with no clock. Suspicion gives liveness and can be withdrawn. A majority gives finality |
| After a failure the whole window is undefined | Exact ranges, kept as a log that is usually thrown away unread (04) |
| Flush need not report a failure | Flush is the only thing that makes a write saved, so it always asks the target |
| One error poisons the window | An error ends one epoch at one target. `flush_all` fails only for targets just used |
| Who repairs? What if the repairer dies too? | A report stays until somebody retires it, like a robust mutex's owner-died state |
| A failed operation may or may not land, at any later time | A lease: once the error is returned it can never land on top of a later epoch (03) |
| Notice against data | The dead rank's own engine sends the notice *in the stream*, behind the rank's last record, and gossips it only once those streams have acknowledged. So a rank that hears of a death finds every report already filed |

The last row was a correction. At first each machine told its ranks as soon as its own stream brought the notice. A test that waited for the
failure and then counted reports found none now and then: its question had overtaken the notice to the target.

## Where we keep the nearest rule

- **An unlock that was applied, whose acknowledgment was then cut off.** Its report is filed when contact returns, so the holders in between are
  not told, and an expelled origin gets `MPIX_ERR_UNREACHABLE`. [unanswered-unlocks.md](unanswered-unlocks.md) has the interleavings.
- **A request that was abandoned before its grant** leaves no report, since it never held the lock and nothing of it was applied.
- **A silence that comes and goes while the holder computes.** Its engine gives up on the target for all its ranks at once, so the epoch
  is reclaimed though no call had failed. The holder then gets `MPIX_ERR_LOCK_LOST`, not `_UNREACHABLE`: the target does answer by then.
