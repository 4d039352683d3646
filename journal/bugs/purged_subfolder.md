# No save was written once the empty `writer-` subfolder had been deleted

**Found by** a tester (a model).

**How it showed.** Syncs gave `MPI_ERR_IO`, and the job exited with 1.

**Cause.** A later writer keeps an earlier one out by removing that subfolder, so nobody made it again.

**Fix.** The cataloguer makes it again, and then has a majority confirm its membership before it uses it. So any successor begins later, and removes the new one. Looking for a later subfolder would not do, since the purge may have taken that too. A file in the subfolder would keep earlier releases from removing it.

**Cost.** One more listing of the folder for each batch.

**Test.** `checkpoints/purged_subfolder`.
