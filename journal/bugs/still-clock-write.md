# An abandoned write landed at a machine that was paused with its clock

**Found by** the simulator, and on real processes by a tester of late writes (a model).

**How it showed.** The origin had its error. The target woke, saved a value in its gate, and the old put replaced it.

**Cause.** The lease still ran by the stopped clock.

**Fix.** The target asks the origin first.

**Other ways.** See [Asking the origin](../asking-the-origin.md).

**Cost.** A second round trip for a contended lock.

**Tests.** `late/still_clock_write`, `ServerTest.ASharedHoldersWrite*`, and the simulator, for still and for slow clocks.
