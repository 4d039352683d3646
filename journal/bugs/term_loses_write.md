# Writes and saves that were confirmed during a stop were lost

**Found by** a tester (a model). With an `fsync` of 50 ms, 10 of 89 jobs handed a ticket out twice. Another tester's model saved under a new name and dropped the old, and its folder ended up empty.

**Cause.** Each machine sampled its disk every 100 ms, and the ranks ran on between the last sample and their end.

**Fix.** All machines first seal their ranks, and only then does any look at its disk: see [one-stop](../one-stop.md).

**Cost.** One load of a flag for each answer of a mirrored window or checkpoint call, and for each wait that finds no input.

**Tests.** `cases/operator/term_loses_write` and `cases/lab/rolling_names`. `test_a_write_that_is_confirmed_during_a_stop_is_on_disk` writes every 2 ms, and so needs no luck.
