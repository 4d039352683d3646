# A finished job exited with 1 after a restart between two queues

Found by a tester (a model).

**How it showed.** A cycling assimilation had a queue for each cycle, and the cycle's number in State. It started again in the third cycle, printed the right answer, and was told that it had left the second queue unfinished.

**Cause.** With teams, the last task counted only if the attempt that took it was its team's final one.

**Fix.** A team that takes again after the last task seals that task's stamp, and a sealed one counts if all teams are done. The queue stays open, so an attempt that does return to it still gets the last task again, and its claim removes the seal.

**Cost.** One more epoch for each queue. Images keep their format: a later job never reads that stamp.

**Test.** `teams/cycles`.
