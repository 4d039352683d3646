# Several waiters behind a program's lock were refused late, or never

Found by a tester (a model).

**How it showed.** A file is in atomic mode, and a process keeps a `lockf` on it. One waiter gets `MPI_ERR_FILE_IN_USE` after 3 s, as the manual says.
Two to five took 3 to 25 s in `MPI_File_write_at`, and two in `MPI_File_iwrite_at_all` had not ended after 40 s.

**Cause.** `Guard::step` refuses only after it has met the same lock for 3 s. An attempt that met another waiter started that clock again, and one that yielded to another's claim never started it.

**Fix.** Such an attempt asks the kernel what is in the way of its bytes, and the clock goes on if that is still the program's lock. Only an attempt that has met that lock itself gives the error, as before.
To leave the clock alone without asking would be simpler. But a program's two brief locks, with 3 s of the library's between them, would then pass for one that is kept.

**Cost.** One more `fcntl` call for each try of a rank that already waits.

**Still open.** A lock of a range that names no process, as on a network file system, looks like the library's until a try has met it. A waiter that yields to another's claim is so refused after 6 s. The case with `ofd` is expected to fail. It fails with `control` too, so it does not prove that cause. By reading, that lock does not let its own process pass, so the control still has two waiters.

**Tests.** `files/kept_lock_crowded`, and with `range` for the claims. Both failed before the fix.
While it was expected to fail it asked for 20 refusals in a row, since three came by luck in 2 of 20 runs. The fix gave all 20. It now asks for three.
