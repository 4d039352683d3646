# A rank that woke with its frozen arbiter overwrote the next holder's record

**Found by** a reading of the code (by a model).

**How it showed.** Under `MPI_Win_lock_all`, a file write succeeded although another rank had since been granted an exclusive lock.

**Cause.** The rank asked only the arbiter, which had not yet heard that it was replaced.

**Fix.** Once its machine has been frozen for 2 s, the rank's next question for a file goes to one member on each live machine. Any that was awake knows the later term. Asking only the arbiter's successor would fail if three machines froze together.
A pause that stops the machine's clocks too leaves no sign, and is still missed.

**Cost.** One record to each of the window's machines, once after a freeze.

**Test.** `files/frozen_arbiter`.
