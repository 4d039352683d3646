# A run whose folder was deleted wrote into the next run's members

Found by a tester (a model).

**How it showed.** The old run's answers were appended to `done/stdout` of three of four new members.

**Cause.** A run saw its loss only by a higher run number, and opened `stdout` by its path at the first output.

**Fix.** A run has lost the folder if another has its drafts there and its own are gone. An attempt opens its folder once, starts its processes and opens its output through that descriptor, and fails if the path leads elsewhere at its end.

**Cost.** A few more file operations for each attempt. A model that writes by absolute paths can still reach the new folder for the second until its run notices.

**Tests.** `ensemble/fresh_start`, `test_a_copy_of_a_running_attempts_folder_is_not_done`.
