# A save outran the stop of its machine in a test

Found by a full run of CI on `c1e4fa80`, beside [another failure](small_rack_saves_by_chance.md).

**How it showed.** In `checkpoints/empty_machine` the save succeeded at once, and the job ended. The case demands that the job fails for want of a majority.

**Cause.** The rank sends `SIGSTOP` to the other machine, and saves without waiting for the effect. The engine can still answer before the stop has reached its threads.

**Fix.** The rank waits until every thread of the engine has stopped. No check or limit changes. With 96 runs at once, the old case failed 6 of 192, and the new one none of 192.

The fix waited in a patch for one release, and is now applied.
