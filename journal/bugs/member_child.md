# A member was done although `SIGTERM` had killed its child

**Found by** a tester (a model), in [the fix for members that finish during a stop](finished_unsaved.md), before it was released: 18 of 20 runs, and none under 0.6.0.

**Cause.** A member counted as untouched if its ranks had all ignored the signal. That says nothing of their children. The same mistake had been mended for jobs and teams.

**Fix.** Once the engine itself has had the signal, so may every process, and the member needs its check.

**Cost.** A member without `--check` that finishes under a scheduler's signal goes back to its last save, as in 0.6.0.

**Test.** `ensemble/member_child`.
