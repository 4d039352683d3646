# A death in MPI_File_open left a hidden file

Found by two testers (models), in 1 of 348 and 3 of 430 runs with timed kills on a local disk.

**How it showed.** An empty file `.pointer-*` stayed beside the real one. Later jobs ignore it.

**Cause.** Rank 0 made that file before it told the others its random name. If it died in between, nobody could remove it.

**Fix.** The name travels in a reduction that the ranks already made before that. The first survivor removes the file even if it never opened it.

**Cost.** No more messages or system calls, unless the open fails.

**Still open.** The testers' runs were not traced. The file also stays if the rank that is to remove it dies just before it does, which is after the call's last agreement. To notice that would take another agreement in every open.

**Tests.** `files/left_pointer`. With `remover` it is expected to fail.
