# A file linked from a read-only folder had no shared pointer

Found by a tester (a model). A regression, from making links to one file agree on its pointer.

**How it showed.** `MPI_File_read_ordered` gave `MPI_ERR_ACCESS` on such a link, and `MPI_File_write_ordered` gave `MPI_ERR_IO` on a link to `/dev/null`.

**Cause.** The hidden file was tried only beside the resolved path.

**Fix.** Every rank tries there first, and then beside the link that it opened, unless that is in `/dev`. The name is random, so whichever file a rank finds is rank 0's. Whether the name can go at the open now depends on the hidden file's disk.

**Other ways.** Broadcasting rank 0's path would also serve ranks whose links lie in different folders, all pointing into a read-only one. Those still get an error.

**Cost.** One `lstat` at the open.

**Tests.** `clients/linked_input`, and its `device`.
