# Anybody who could read a member's output could halt the ensemble

Found by a tester (a model).

**How it showed.** Another user held a read lock on `stdout`. The member never ended, and those behind it never started.

**Cause.** A member's machines took turns at appending by waiting for a write lock on that file, which every reader can lock.

**Fix.** The turn is now a lock on one byte of a file of mode 600, in the run's own folder. The output's lock is still tried without waiting, since on NFS it refreshes the file's size and flushes the write. If it is refused, `statx` and `fdatasync` do that. We have not run this on NFS.
A time limit on the old lock would have let the reader slow each write, and then make two hosts append at once.

**The other locks that we wait for.** The registry's and the slots' are on files of mode 600. The lock on a folder's `job-` file is only tried. MPI-IO gives up on another process's lock after 3 s.

**Cost.** Two more `fcntl` calls for each write of a member that has several machines, and a sync while somebody else holds a lock.

**Test.** `guards/reader_holds_ensemble`.
