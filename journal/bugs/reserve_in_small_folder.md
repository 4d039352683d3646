# The reserve for output filled a small folder

**Found by** a tester (a model).

**How it showed.** With `/tmp` read-only, the reserve took 8 MiB of a working directory of 12 MiB, and the rank could not write its results.

**Cause.** It was taken wherever it fitted.

**Fix.** The working directory holds it only if it is at most a tenth of the free room.

**Cost, and what is left.** Without a reserve, the job fails if `mpiexec` never hears how that host ended.

**Tests.** Case `output/reserve_in_small_folder`.
