# An unlock that was applied, and whose answer was lost

**Problem.** The first release departed from the contract twice. A long epoch whose unlock was applied and then abandoned as unreachable left no report. And an
expelled rank could get `MPIX_ERR_LOCK_LOST`, which says that whatever was applied is in a report, for an epoch that was applied and in none. Both had been
called impossible. `tests/contract/unanswered.cpp` shows each on real processes: the first with a one-way cut, the second with a waiter that freezes.

## The report

| Option | Why not, or why |
|---|---|
| Hold the lock until the origin confirms the answer | A second round trip in each hand-over, and get-flush-put is bound by hand-overs. It also reports unlocks that succeeded (below) |
| Pass the lock on, keep the ranges, and report them when the origin falls silent | A crash would report every long epoch of its last 20 ms, all of which succeeded |
| A report with no ranges, at the origin's word | It would say that nothing was written, and invite a second accumulate |
| **Pass the lock on, keep the ranges, and report them at the origin's word** | Chosen, and the only one built |

The answer to such an unlock says that the ranges are kept. The origin then posts a release, which nobody waits for. If it gives up instead, it posts an abandonment,
which arrives when contact returns and ahead of its next lock. The ranges stay in the target's ledger meanwhile, so `MPIX_RANGE_REWRITTEN` is exact. An epoch whose first
operation and unlock are applied in one turn of the engine is the contract's exception, and sends nothing new.

I expected a cost, because a target's gate stays shut while it keeps ranges, and a release can need a packet. Thousands of operations a second on 4 cores of a busy host,
4 stand-in machines, in alternating runs:

| | Before | After |
|---|---|---|
| Halo, 16 ranks | 364 to 413 | 362 to 383 |
| Halo, 4 ranks | 319 to 390 | 340 to 392 |
| Get-flush-put, 16 ranks | 68 to 74 | 70 to 75 |
| Get-flush-put, 4 ranks | 105 to 115 | 107 to 111 |
| Atomic queue, 4 ranks | 130 to 150 | 129 to 154 |
| Ensemble, 16 ranks | 54 to 58 | 53 to 59 |
| Ensemble, 4 ranks | 80 to 86 | 84 to 86 |

Kept ranges overlap on a busy target, so its log was no longer ever empty. It is now trimmed from the front whenever an account closes.

**What cannot hold: that the next holder is told first.** The target applies A's unlock and answers. B waits. Then A's machine is silent.

1. In one history the answer was lost, and A gets `MPIX_ERR_UNREACHABLE`.
2. In the other it arrived, the unlock returned success, and A's next word was lost.

The target sees the same in both, and must grant B within 5 s. Telling B would in the second history report a reclaim of a lock that had been unlocked. So B is not told.
That is as safe: the unlock was applied, so B finds the whole epoch, as after any unlock. If contact never returns there is no report, and the survivors see what they would
if A had died just after a successful unlock.

## The error of an expelled rank

The contract gives an expelled rank `MPIX_ERR_LOCK_LOST` in open epochs. **That cannot hold for an unlock that has left.** A sends lock, put and unlock, and freezes.

1. In one history the target applies all three, and there is no report.
2. In the other they never arrive, or the lock is reclaimed first.

A wakes expelled, sees the same in both, and can ask nobody. `MPIX_ERR_LOCK_LOST` is false in the first. `MPIX_ERR_UNREACHABLE` (each applied at most once, and never late)
is true in both, so that is what such an unlock gets.

The audit had rejected this, because a holder that unlocks just after waking must get `MPIX_ERR_LOCK_LOST`, and its unlock leaves before the news comes. I first looked
for proof, in the link's leases, that this unlock could not have landed. There is none: a woken engine reads stale frames and answers them. The way out is not to send it.
An epoch that spans a freeze and an expulsion is at least 5 s old, so one older than 3 s first asks the target for a sign of life. That is one round trip in 3 s.

## Evidence

Four of the nine new contract cases fail on the first release; the other five guard what must not change. The history checker and the audit lost their excuse for an expelled
rank. The simulator's ranks send both new words: in 2,000 seeds it checked 16 late reports. Its rule that a holder is told before it acts now excepts a late report, for epochs
that began before the report was filed. The history checker has the same exception, and the audit lets the owner's plain stores lie unflagged in a range that is in doubt.
