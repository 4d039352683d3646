# A note in place of an archived attempt closed every machine

Found by a tester (a model).

**How it showed.** A check moved its folder away, and made another with a note. The run ended with 75 and no member done.

**Cause.** Any other folder at that path was taken for a restored backup. This was in no release.

**Fix.** It is one if the member's folder was replaced too, or if it has a `stdout` before any check has passed.

**Cost.** A copy of the attempt alone, put in its place during the check, passes for the check's doing.

**Tests.** `ensemble/archive_stub`, `test_a_script_may_leave_a_note_in_place_of_its_folder`, `test_a_member_that_is_restored_during_its_check_is_not_done`.
