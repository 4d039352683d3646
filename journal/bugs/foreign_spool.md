# Output could go to another user's file, and the tool took a readable key

**Found by** a tester (a model).

**How it showed.** With a key file, the name of a host's output file is the same in each run. Another user could make it first. `tidelock` also accepted a key file that `mpiexec` would refuse.

**Cause.** The file was opened without `O_EXCL`. The check of the key file was a separate call.

**Fix.** A file that exists is used only if it is the user's own, and the next folder is tried otherwise. Reading a key file now includes the check.

**Cost, and what is left.** Where a file system shows the user's files under another owner, a second run's output goes to `/tmp`.

**Tests.** Cases `launch/foreign_spool`, and `test_the_key_is_needed_and_idle_strangers_do_not_lock_the_owner_out`.
