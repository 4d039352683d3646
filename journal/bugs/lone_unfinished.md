# A program without a launcher exited with 0 from an unfinished queue

Found by a tester (a model).

**How it showed.** `./model` took one task of five, finalized, and exited with 0 in silence. Under `mpiexec` it gave 1.

**Cause.** Such a process's own status is the job's, and the engine's verdict had no way to it.

**Fix.** The engine judges its queues before it lets the rank leave `MPI_Finalize`, and says what it found. An exit handler then turns a status of 0 into 1. So the program's last work still runs, and its own failure still wins.

**Cost.** A program that leaves by `_exit` keeps its 0.

**Test.** `mirrors/lone_unfinished`.

**Still open.** `mirrors/lone_quick_exit` leaves by `_exit`, and is expected to fail. So is `ensemble/unfinished_queue`, since an ensemble goes only by its members' statuses.
