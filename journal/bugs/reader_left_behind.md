# A holder unlocked before the others had done their parts of a collective read

**Found by** a tester (a model).

**How it showed.** With one slow disk, the ranks read half of the next holder's update.

**Cause.** Each reader left the call as soon as it had its own bytes.

**Fix.** If any rank holds a window's lock, they meet once more at the end.

**Cost.** That exchange. It was not timed.

**Test.** `files/reader_left_behind`.
