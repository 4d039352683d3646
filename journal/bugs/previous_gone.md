# A member whose folder was deleted could never run again

**Found by** a tester (a model).

**How it showed.** After `rm -r runs/0` and `--retry-failed`, `TIDELOCK_PREVIOUS` named the deleted folder. The manual's own prepare script failed on that, in every later attempt.

**Cause.** The history remembers the last attempt that was prepared, and nothing looked whether its folder was there.

**Fix.** The variable names the latest such attempt whose folder is there.

**Cost.** None.

**Test.** `test_an_attempt_is_not_sent_to_a_deleted_folder`. Both forms fail without the fix.
