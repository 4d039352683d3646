# Each machine made its own file, and every call succeeded

Found by a tester of the clients (a model).

**How it showed.** With `MPI_MODE_CREATE` on a path that is private to each machine, each file held only the chunks that its machine had merged.

**Cause.** Every rank opened with `O_CREAT`, to get past NFS's memory of missing names.

**Fix.** Only rank 0 creates the file. The others open its folder first, which by NFS's close-to-open rule refreshes it; that was not tried on NFS.
Private files that all exist already are not noticed, since copies of an input file look the same.

**Cost.** One more open at each rank, with `MPI_MODE_CREATE`. A program that relied on one file for each machine must open them on a communicator for each.

**Tests.** `clients/private_files`. `remains/existing_files` shows the files that exist already, and is expected to fail.
