# Several waiters behind a program's lock are refused late, or never

**Open.** Found by a tester (a model). The code before the latest fixes has it too.

**How it shows.** A file is in atomic mode, and a process keeps a `lockf` on it. One waiter gets `MPI_ERR_FILE_IN_USE` after 3 s, as the manual says.
Two to five took 3 to 25 s in `MPI_File_write_at`, and two in `MPI_File_iwrite_at_all` had not ended after 40 s.

**Cause, by reading.** `Guard::step` refuses only after the same outcome for 3 s. Waiters get in each other's way, so the outcome keeps changing between a busy lock and the program's.

**Fix.** None was tried, for lack of time. An attempt that only met another waiter could leave the clock alone.

**Test.** `files/kept_lock_crowded` is expected to fail. It asks for 20 refusals in a row. With three, it passed by luck in 2 of 20 runs, half of which had their threads held up at random.
