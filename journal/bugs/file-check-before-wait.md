# A file write checked its window's lock, waited, and then wrote

Found by a tester of the clients (a model).

**How it showed.** A holder waited in a collective write for its peer, or for a file lock, and lost the window's lock meanwhile. Its write then succeeded on top of the next holder's record. A pause just before `pwrite` did the same.
A merger wrote a holder's bytes with no check, and rank 0 resized a file even when the holder's own check failed.

**Cause.** The check came at the start of the call, and nothing tied it to the write.

**Fix.** The check is made [inside a file lock](../file-lock-around-the-check.md), after every wait. Under an exclusive lock, collective writes are not merged, and a nonblocking one does its part when it starts.
Rank 0 locks the file for a resize, and then every rank confirms its locks. The shared pointer is checked inside its own lock. `MPI_MODE_DELETE_ON_CLOSE` now has the check too.

**Cost.** Not timed. Under an exclusive lock a write takes five more `fcntl` calls, and a collective one confirms twice. Under any window's lock a read takes as many. An open has one more round among its ranks, and a resize two or three.
The next holder waits for a rank that is stopped within its write, or gets `MPIX_ERR_UNREACHABLE`. `remains/paused_write` required that write to go through at once; it now allows that error and one more try, and requires the same record.

**Tests.** `clients/joint_after_cut`, `clients/waited_then_wrote`, `remains/paused_write`; the first three cases of `tests/files/locks.cpp`.
