# An attempt that was cut short early had no folder

**Found by** CI, in one sanitized run of `test_each_member_is_done_once_though_everything_is_killed_again_and_again`. That refused the second session's work, after a green rehearsal.

**How it showed.** Member 15 was done in attempt 2, and had no folder `1`. The manual gives each attempt a folder.

**Cause.** The leader logs an attempt while its first machine makes the folder. If the run dies with only the log written, the next run goes on with the next number. A machine that crashed just then, or could not write, left the same gap. No result was lost.
With that thread's `mkdir` put off by 100 ms, the test failed 4 runs of 4 in the same way.

**Fix.** An attempt makes the missing folders of those before it, back to the last one that was prepared. Earlier ones had folders, which the user may have deleted. The test is unchanged, and passed 10 runs of 10 with that delay.

| Not built | Why |
|---|---|
| Let the test take the highest number | The promise would still be broken |
| Make the folder when the ending is logged | A member whose folder cannot be made would stop all results from being logged |
| Use the number again | A machine that was only frozen may yet run an attempt under it |

**Cost.** Two listings of the member's folder for each attempt.

**Test.** `test_a_host_that_cannot_write_the_folder_fails_no_member` now counts the folders too. It failed 2 runs of 2 without the fix.

## A deleted folder came back

A tester (a model) noticed that this also made the deleted folder of an attempt whose prepare command had failed. That attempt had a folder, so the search now stops at it too. `test_the_deleted_folder_of_a_failed_prepare_command_stays_away` shows it.
