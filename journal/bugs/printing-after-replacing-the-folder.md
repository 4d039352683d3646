# A prepare command that replaced its folder could not print

Found by a tester (a model).

**How it showed.** The member failed if the command printed anything after it had put a link in its folder's place.

**Cause.** `stderr` was opened in the folder that had been removed. This was in no release.

**Fix.** While that folder or file is gone, the command's output waits for its end, when the folder is opened anew.

**Cost.** Only the last MiB of such output is kept.

**Tests.** `ensemble/scratch_folder`, `test_a_prepare_command_may_print_while_it_replaces_its_folder`.
