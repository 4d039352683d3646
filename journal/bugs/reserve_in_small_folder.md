# The reserve for output filled a small folder

**Found by** a tester (a model).

**How it showed.** With `/tmp` read-only, the reserve took 8 MiB of a working directory of 12 MiB, and the rank could not write its results.

**Cause.** It was taken wherever it fitted.

**It is open.** We tried taking the reserve from the working directory only if it is at most a tenth of the free room. This case then held, but five forms of `output/late_spool` and `unheard_leftover` failed: a host without a reserve loses the output that the reserve would have saved. Any other share only moves that line.

**Test.** Case `output/reserve_in_small_folder` is expected to fail.
