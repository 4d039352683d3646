# Members of one second leave slots idle

Found by a tester (a model).

**How it showed.** Slots were 77% busy, where they had been 96%. With 1,000 members on 32 slots, one run gave 74%.

**Cause.** Each attempt waits 250 ms for a `SIGTERM` that [reached its ranks first](scancel-marks-members.md).

**Fix.** None yet.

| Option | Trouble |
|---|---|
| Skip the wait if the rank had no children, and its zombie does not catch `SIGTERM` | Tried by hand. A Python model that exits with 0 from its handler shows no caught signal by then, so it would be done although cut short |
| Sample what a rank catches while it runs | It misses a handler that was set just before the signal |
| Free the slots by gossip, and wait afterwards | Sound, and not built. More attempts would then be open than there are slots, which the report, `tidelock status` and the count of descriptors must allow for |

**Cost.** 250 ms for each attempt, or 500 ms with a check.

**Tests.** `ensemble/idle_slots`, which is expected to fail.
