# A thread's unlock can stall beside another thread's nonblocking collective write

Found by a tester (a model), with a fuzzer of file calls. It is closed: since [a simpler rule](../files-one-simpler-rule.md), no file lock outlasts a call. It has no test, and the rest tells of the time before.

**How it showed.** Under `MPI_THREAD_MULTIPLE`, one thread had `MPI_File_iwrite_at_all` calls pending while another locked and unlocked a window. The job stalled for over 10 s in 4 of 13 runs, and in 3 of 12 at `6eb4c961`. All ran at idle priority on shared cores, so the rate says little.

**Cause, from the stacks.** The first thread naps in `WriteTurns::run` while it holds the library's mutex. The second has the file's guard for a write out of turn, and starves for that mutex.

**Not tried.** The nap could give up the mutex. It was found too late for a fix, or for a case that does not depend on luck.
