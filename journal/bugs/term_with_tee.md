# `mpiexec | tee log` lost the last saves and the queue

**Found by** a tester (a model). The signal killed `tee` too, and the next line of output ended the job with 141.

**Cause.** A lost reader meant `| head`, even in a job that had been warned.

**Fix.** A warned job sends what its reader will not take to a file, and goes on. A reader that dies first gets 250 ms for the signal to follow. That holds for programs that save by their own handlers too.

**Cost.** `mpiexec | head` ends 250 ms later.

**Tests.** `cases/lab/term_with_tee`, and the crossings with `pipe`.
