# Removing a Fortran section's label aborted the job

**Found by** a tester (a model), with the manual's own section.

**Cause and fix.** `MPI_DATATYPE_NULL` cannot describe a section's gaps, so the buffer was refused before the call saw it. That datatype now goes to the call as it is, which removes the label, or gives `MPI_ERR_TYPE` elsewhere.

**Test.** `clients/unprotect_section`.
