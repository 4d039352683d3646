# A member whose folder was deleted could never run again

**Found by** a tester (a model).

**How it showed.** After `rm -r runs/0` and `--retry-failed`, `TIDELOCK_PREVIOUS` named the deleted folder. The manual's own prepare script failed on that, in every later attempt.

**Cause.** The history remembers the last attempt that was prepared, and nothing looked whether its folder was there.

**Fix.** The variable names the latest such attempt whose folder is there.

**Cost.** None.

**Test.** `test_an_attempt_is_not_sent_to_a_deleted_folder`. Both forms fail without the fix.

**What the fix broke at first.** A tester (a model) had the prepare command delete the old folder. The ranks then got no `TIDELOCK_PREVIOUS`, started cold, and were done with a wrong series. The first machine now decides once, and the others read that from the attempt's mark. `test_all_steps_of_an_attempt_are_sent_to_the_same_folder` shows it.

A link to scratch space that is gone is still named. That space may only be unmounted on one host, and to start afresh would throw the member's work away. Deleting the link does that.
