# A host with stuck links counted as present

**Found by** a tester (a model), with a host whose round trips took 1 s.

**How it showed.**

- A spare with no rank stopped all teams' restores for 32 s, and again each time that it joined. The job did about 60 tasks in 90 s, against 174.
- After `SIGTERM`, such a spare cost a healthy team its last save, in 5 of 5 runs.
- A healthy host was expelled for a cut of 6 s, while the other holder of its copies was late. The save was lost in 4 of 4.
- The late host was announced as recovered.

**Cause.** Only silent machines were set aside, or counted by the rule of early expulsion. A late one is heard, though no record gets through.
A machine with no reachable neighbour had nobody to be slower than, and each such second counted as calm.

**Fix.** The end that is to blame for a stuck link is set aside after 9 s, and no copy on it counts for an expulsion. See [last copies](../last-copies.md#stuck-links). It [joins again](sick_host_outlasts.md) only once its paths work. A second without contact is not calm.

**Cost.** Calls still wait for the first 9 s, once: the case did 163 tasks. The saves of a team on the blamed end of a cut pair are copied off it again each time.

**Tests.** `moves/late_spare_stalls`, `moves/late_spare_stop`, `moves/late_host_pause`, the simulator's `team-late`, and `AMachineThatLosesContactIsNotGoodAgainForThat`.
