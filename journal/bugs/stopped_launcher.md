# Output reordered under a stopped mpiexec

Found by a tester of the launcher (a model).

**How it showed.** After `SIGSTOP` to `mpiexec` alone, with a reader that was behind, one rank's lines came out of order and cut.

**Cause.** After 10 s the agent on that host wrote straight to the streams for which the launcher still held earlier output.

**Fix.** While the launcher is only stopped, the agent keeps output and events in an unnamed file, and passes them on when it resumes or is gone.

**Cost.** Nothing from that host shows meanwhile. If `/tmp` is full, ranks that print wait, as for a slow reader.

**Tests.** Case `operator/suspended_order stop`.
