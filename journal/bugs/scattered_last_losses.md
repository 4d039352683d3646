# Three scattered losses during the last writes failed a job

**Found by** a review (by a model).

**How it showed.** The job exited with 1, although every save was written.

**Cause.** Those three might have been all that knew of some save.

**Fix.** The [recorders](../recorders.md) know of each, so the job is in doubt only if most of them may be gone.

**Cost.** None beyond theirs.

**Test.** `test_scattered_losses_during_the_last_writes_fail_no_job`. With the question about the recorders taken out of `may_have_known_alone`, it failed 3 times of 3 with that status.
