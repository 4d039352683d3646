# A checkpoint that was on disk was announced as lost

**Found by** a model. It was a known issue.

**How it showed.** `mpiexec` and `tidelock status` said "lost" once both copies in memory were gone, although a restore then gave that very save.

**Cause.** The registrar told only how many copies were in memory.

**Fix.** It also tells whether the save is written. The event keeps its name, for programs that read it, and has a field `on_disk`.

**Cost.** None: no record between stores changes.

**Test.** `test_the_loss_of_a_last_copy_is_told_with_what_the_disk_has`.
