# A command's first word led to the wrong script, or to none

Found by a tester (a model).

**How it showed.** `--check check.sh` ran the starting folder's script in place of the attempt's own, which would have rejected the member. `./$TIDELOCK_MEMBER/prepare.sh` was not found.

**Cause.** A bare name is found by `PATH`, which had only the starting folder added. A path was looked up before its variables were filled in.

**Fix.** `PATH` has the attempt's folder before that one. The ensemble's own variables are filled in for the lookup.

A `.` in `PATH` would have been simpler, but `find -execdir` refuses it.

**Cost.** None on a hot path.

**Tests.** `test_a_bare_name_is_looked_for_in_the_attempts_folder_first`, `test_a_commands_first_word_may_name_the_member`.
