# A death in MPI_File_open can leave a hidden file

**Open.** Found by two testers (models), in 1 of 348 and 3 of 430 runs with timed kills on a local disk.

**How it shows.** An empty file `.pointer-*` stays beside the real one. Later jobs ignore it.

**Cause.** Rank 0 makes that file before it tells the others its random name. If it dies in between, nobody can remove it. The testers' runs were not traced, and may have other causes too, such as a death just before the removal.

**Fix.** None was tried. The name could be shared before the file is made.

**Test.** `files/left_pointer` is expected to fail.
