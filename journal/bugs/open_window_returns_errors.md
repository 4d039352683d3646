# Python's `open_window` undid `mpi4py.rc.errors = "fatal"`

Found by a tester (a model).

**How it showed.** After one `open_window`, a rank's death no longer ended the job, which exited with 0 without that rank's file.

**Cause.** The module copied mpi4py's habit of setting `ERRORS_RETURN` on a new window, but not its condition. One handler anywhere makes the whole job tolerant.

**Fix.** It sets the handler only if `rc.errors` is `"exception"`. The module makes no other object that needs one: its communicators inherit theirs.

**Cost.** None.

**Test.** `clients/python_lost_output-fatal`.
