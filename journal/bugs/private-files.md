# Each machine made its own file, and every call succeeded

Found by a tester of the clients (a model).

**How it showed.** With `MPI_MODE_CREATE` on a path that is private to each machine, each file held only the chunks that its machine had merged.

**Cause.** Every rank opened with `O_CREAT`, to get past NFS's memory of missing names.

**Fix.** Only rank 0 creates the file. The others open its folder first, which by NFS's close-to-open rule refreshes it; that was not tried on NFS.
Files that all exist already were still taken for one. Now rank 0 locks a byte, chosen at random beyond any data, for the time of the open. A rank that does not see that lock has another file, if both are on local disks or if it also misses the shared pointer's new file.
Either sign alone would refuse good files: some network file systems keep locks to each machine, and a file may have names in several folders. Device and inode numbers would repeat on cloned machines.
Copies are refused for writing. Reads of them are not merged, so each rank gets its own file's bytes. Not noticed: copies on a file system not known to be local, such as ZFS, in a folder that rank 0 may not write.

**Cost.** One more open at each rank, with `MPI_MODE_CREATE`, and an `fcntl` call. A program that relied on one file for each machine must open them on a communicator for each.

**Tests.** `clients/private_files`, `remains/existing_files`; `copies_are_read_each_by_its_own_rank` in `tests/files/locks.cpp`.
