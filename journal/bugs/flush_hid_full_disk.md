# The flush before a save hid a full disk

Found by a tester (a model), before any release had it.

**How it showed.** A program checked each `fprintf` and its `fclose`, and exited with 0 with 243 of 1,000 lines. Release 0.6.0 gave it the error.

**Cause.** [The new flush](output_before_a_save.md) ignored errors, on the guess that the program would meet them itself. But glibc drops a buffer that it could not write. It thus never filled, and none of the program's calls had anything to write. Python's text files drop theirs too.

**Fix.** The stream's position says how much was written, and the rest is put back into its buffer. It is written once there is room, or else fails in a call of the program's. Python's text cannot be put back, so the file's next write, flush or close raises the error.
To fail the save instead would let a full disk for logs cost all of a run's work.

**Cost.** One `ftello` for each stream that has something to flush.

**Test.** `state/flush_hides_full_disk`, in both languages, with a disk that stays full and one that gets room again.
