# A full disk was charged to the member

Found by a tester (a model).

**How it showed.** An attempt whose output did not fit failed as by the model's own fault.

**Cause.** Only a folder that could not be made counted as the machine's trouble, and that closed its slots for good.

**Fix.** After an attempt's processes have ended, its machine tries a small write. If that or the output failed, the attempt is `stopped`, whatever the model's status. The next attempt waits for room for `--expel-after`. A machine closes only if that attempt fails too. Results that cannot be logged get as long, where the run used to end at once.

**Cost.** A model that frees its space as it fails is still charged.

**Tests.** `test_output_that_finds_the_disk_full_fails_no_member`, `test_a_run_outlasts_a_disk_that_is_full_for_a_while`.
