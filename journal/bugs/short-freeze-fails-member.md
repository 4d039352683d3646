# A freeze of 6 s failed a member for good

Found by a tester (a model).

**How it showed.** A model with an error handler on its window got `MPIX_ERR_UNREACHABLE`, and aborted. The cause was `program`.

**Cause.** `machine` was named only for a machine that was lost for good.

**Fix.** It is also named for a silence that the job does not wait out, and `stalled` for such a pause of a rank. That stops nothing, and counts only if the attempt then fails.

**Cost.** A fault of the model's own after a silence uses a restart first.

**Tests.** `ensemble/short_freeze`.
