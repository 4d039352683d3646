# The reserve for output filled a small folder

**Found by** a tester (a model).

**How it showed.** With `/tmp` read-only, the reserve took 8 MiB of a working directory of 12 MiB, and the rank could not write its results.

**Cause.** It was taken wherever it fitted.

**Fix.** It takes at most a hundredth of the free room. That is safe since [a failed write fails the job](../end-on-proof.md), however late.

**What failed.** Taking no reserve at all from a small folder lost the output that five other cases expect to be saved.

**Cost.** A host with a small folder saves less once that is full.

**Test.** Case `output/reserve_in_small_folder`.
