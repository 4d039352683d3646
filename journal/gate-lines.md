# Taking turns at a gate

**Problem.** Waiters raced for a gate's lock, with growing pauses. On a hot lock the worst of 16 ranks got 45% of the mean, where Open MPI's ticket lock gives all the same. In `halo` it got 42%.

**`halo` is uneven by itself.** A rank whose popular neighbour is to its west writes columns, which cost many times what rows do, and shares that lock with three others.
With bare copies the worst thread gets 39 to 71% under a ticket lock, and 27 to 52% with no lock at all ([gate-steps.md](gate-steps.md)). The better peer's worst rank gets 60%, and ours 49 to 59%. Only slowing the others would raise it to 80%.

The hot lock was our fault. `workloads queue-atomic` on one machine, 16 ranks, no work between draws; millions a second, and the worst rank's share:

| Option | Zen 3 | Zen 5, busy host |
|---|--:|--:|
| Race | 2.3, 45% | 1.7, 53% |
| A line, strictly in order | | 1.0, 80% |
| Others may pass the first in line for 3 µs; for 30 µs | 2.9, 65%; 4.9, 43% | 1.7, 63% |
| For 8 µs, and the first waits 2 µs before it tries | 4.2, 55% | 3.5, 74% |
| **Each rank may pass 16 times, and the first waits for it to join the line** | 3.8, 100% | 3.3, 95% |
| Open MPI | 1.0, 100% | 0.6, 100% |

Strict order moves the lock's cache lines at every epoch. Turns of equal *time* keep them still, but a rank on a slower core does less in its turn, and one near the holder wins the race more often. Turns of equal *count* cure both.
The first in line waits out a turn only if its own last passes came faster than one in 0.5 µs. Otherwise a lock with long holds, or one that readers share, would lie idle.

The gate's mutex has a line too. Under `MPI_Win_lock_all` a hot counter went from 1.7 million and 86% to 5.6 million and 99%. Get, flush and put went from 4.7 million and 53% to 7.0 million and 99%. `halo` neither gained nor lost.
Resting the core between looks at the clock gained about 4% in most rows on Zen 3, which is within their ranges, and nothing on the busy host. Yielding every 64 µs and not every 10 gained nothing.

**Nothing safe depends on a line.** The first in line shows a pulse, and one that shows none for 25 µs is passed, so a dead or stopped waiter costs that once. After 2 ms a waiter goes to the engine's queue, as before.
`MPI_Win_lock_all` stands in no line for its lock, as the contract asks. Where ranks outnumber cores there is no line, because its first would seldom be running.

I feared that one long hold would leave all waiters in the engine's queue for good. After a hold of 4 ms the rate was back within the next 10 ms, before this change and after.
