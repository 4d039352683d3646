# Thirty deaths stalled a hot lock for over half a minute

**Found by** a tester (a model): 500 origins 2 ms apart, of which 30 die with the lock. Waits passed 30 s, on ordinary and mirrored windows.

**Cause.** A refusal for a report passed the lock on at once, so the whole queue was refused before the first had heard. Each then queued for a repair, which holds the lock for round trips.

**Fix.** The queue waits for the first that is told. [The entry](../one-repair-a-death.md) has the design and the numbers.

**Cost.** One comparison in each grant. If the told rank never comes back, the others wait 100 ms, and at most about log2 of their number times.

**Tests.** `limits/refused_queue`, and `RepairWaitTest` in `tests/unit/server_test.cpp`.
