# Under `ulimit -f`, only a shared window's leader reused its room

**Found by** a tester of the epochs (a model).

**How it showed.** With one shared window of a fifth of the limit at a time, the third failed with `MPI_ERR_NO_MEM` if each had another rank 0.

**Cause.** The [list of freed room](file_limit_reuse.md) is private to the rank that reserved it.

**Fix.** If rank 0 finds no room, the first of the window's ranks that has enough lends it, and gets it back. Borrowing before that was tried, and cut up room that larger windows needed.

**What remains.** Room that a process outside the window holds, or a dead one, is out of reach, and so is a stretch that two ranks hold in parts. A list in the machine's shared page would have to stay whole when a rank dies while changing it.

**Cost.** Two more collectives, only where the call would have failed.

**Test.** `cases/epochs/file_limit_leaders`.
