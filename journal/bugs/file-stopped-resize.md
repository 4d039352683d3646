# A rank that stopped inside a resize held up the file without bound

Found by a tester of the files (a model).

**How it showed.** A rank other than 0 stopped in `MPI_File_set_size`. The next holder of the window's lock then waited in its open or write for as long as the pause lasted.

**Cause.** Rank 0 kept the whole file locked while it waited for the others to confirm their locks. Waiters give up only on a holder that has stopped, and rank 0 had not.

**Fix.** A rank that waits for the others with a file lock lets go of it once one of them is known to be paused or silent. When all have answered, it locks and asks again. So the next holder goes on, and gets no error.

**Other ways.** Marking the lock as the stopped rank's would have bounded the wait, but with an error for as long as the pause lasts.

**Cost.** Two more reductions in a resize under a window's lock or in atomic mode.

**Tests.** The scene `stopped_resize` of `clients/late_change`.
