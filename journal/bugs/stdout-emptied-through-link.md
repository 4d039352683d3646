# An attempt emptied the last one's `stdout`

Found by a tester (a model).

**How it showed.** A prepare command that linked the previous attempt's files lost that attempt's output.

**Cause.** `stdout` was truncated after the prepare command, through the link.

**Fix.** It is removed and made anew.

**Cost.** None.

**Tests.** `test_output_spoils_no_file_that_was_linked_from_the_last_attempt`.
