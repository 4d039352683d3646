# A drained host of a `--self` ensemble exited with 75

Found by a tester (a model).

**How it showed.** Its command asked to be given again, while the run went on. A drained host of a job gives 0.

**Cause.** The status came from the members that were left.

**Fix.** Such a command gives 0.

**Cost.** None.

**Tests.** `ensemble/drained_share`.
