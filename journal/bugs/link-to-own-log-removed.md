# A link to a member's own log was removed

Found by a tester (a model).

**How it showed.** With `ln -s /logs/0/stdout stdout`, the log kept the output of a dead attempt. And a `stderr` that was linked in from an earlier attempt got the new one's errors.

**Cause.** Any target named `stdout` was taken for another run's output, and no `stderr` was.

**Fix.** A target is another run's if it lies in an ensemble's folder, or beside any file but `stderr`. A first form asked whether other files had been linked from there too. A command that renamed those links then had a spin-up's log emptied (`ensemble/spinup_log_spoiled`). `stderr` then goes too. A hard link does not tell where it came from, and is always replaced.

**Cost.** None.

**Tests.** `ensemble/own_log_link`, `test_output_spoils_no_file_that_was_linked_in_with_its_folder`, `test_errors_go_to_no_file_that_was_linked_from_the_last_attempt`.
