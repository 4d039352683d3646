# An attempt that was renamed to a date made millions of folders

Found by a tester (a model).

**How it showed.** After `mv runs/0/1 runs/0/20270109`, the next attempt made a folder for each lower number, until the disk had no inodes.

**Cause.** Any number in a member's folder counts as an attempt. A new attempt made the missing folders of all since the last that was prepared.

**Fix.** It makes only those since the last that has a folder. That one made any earlier ones before its own.

**Cost.** None. The next attempt's number still follows the date.

**Test.** `test_an_attempt_that_was_renamed_to_a_number_makes_no_other_folders`.

**Still open.** If a later command has seen the dated folder, and that is removed before the member runs again, all the folders are still made. A later tester (a model) found that. `ensemble/dated_folder_removed` is expected to fail.
