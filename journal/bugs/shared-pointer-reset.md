# The shared file pointer split, or returned to 0

Found by a tester of the clients (a model).

**How it showed.** Appends overwrote each other when ranks named the file through links in different folders, when its folder was renamed or cleaned up, and after an `MPI_File_set_view` that failed.

**Cause.** Each use opened the hidden file by a name made from the rank's own path, and created it if it was missing. A new file reads as 0. A failed view moved to a new slot before it checked its arguments.

**Fix.** Rank 0 creates the hidden file at the open, beside the resolved path, and every rank keeps it open. Nobody else creates it, so a rank that cannot find it gets an error at its first use. On a local file system its name is removed at once. A rank that is alone keeps the pointer in memory.
A failed view uses up a slot but stays where it was. An ordered call that any rank refuses no longer moves the pointer, which left a gap.

**Other ways.** Creating it lazily through a descriptor of the folder survives a rename, but a rank cannot tell a file that was removed from one that was never made. An extended attribute follows the file, but NFS 3 has none. Agreeing on the outcome of `MPI_File_set_view` would add a reduction to a call that HDF5 makes for every write.

**Cost.** Every open by several ranks makes and removes a file, and takes a second descriptor, even if the pointer is never used. A device has no shared pointer.

**Tests.** `clients/pointer_by_link`, `clients/pointer_reset`; `the_shared_pointer_outlives_a_clean_up_and_a_refused_call` in `tests/files/overwrites.cpp`.
