# Each machine made its own file, and every call succeeded

Found by a tester of the clients (a model).

**How it showed.** With `MPI_MODE_CREATE` on a path that is private to each machine, each file held only the chunks that its machine had merged.

**Cause.** Every rank opened with `O_CREAT`, to get past NFS's memory of missing names.

**Fix.** Only rank 0 creates the file. The others open its folder first, which by NFS's close-to-open rule refreshes it; that was not tried on NFS.
Files that all exist already were still taken for one. Now rank 0 locks a byte, chosen at random beyond any data, for the time of the open. A rank that does not see that lock has another file, if both are on local disks or if it also misses the shared pointer's new file.
Either sign alone would refuse good files: some network file systems keep locks to each machine, and a file may have names in several folders. Device and inode numbers would repeat on cloned machines.
Copies are refused for writing. Reads of them are not merged, so each rank gets its own file's bytes.
A later tester (a model) found that both signs are missing on a file system not known to be local, such as ZFS, in a folder that rank 0 may not write. There rank 0 now sets the file's time of modification, which anybody who may write it can do, and the others must see a time between two that rank 0 reads.
That tells exact clones apart too, unless they were last changed within the same tick of the file system's clock. An open to read cannot do it, and so just does not merge.

**Cost.** One more open at each rank, with `MPI_MODE_CREATE`, an `fcntl` call, and a reduction if it is to write. In the doubtful case the time changes even if nothing is written. A program that relied on one file for each machine must open them on a communicator for each.

**Tests.** `clients/private_files`, `remains/existing_files`, `clients/unknown_disks`, which only pretends to such a file system; `copies_are_read_each_by_its_own_rank` in `tests/files/locks.cpp`.
