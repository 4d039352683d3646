# Small bugs that are still open

Found by models that tested or read the code. No fix was tried. Their cases, in `tests/cases/remains`, are expected to fail.

| Case | What a user sees | Cause |
|---|---|---|
| `revoked_flush_all` | A loop that polls its own window with `MPI_Win_flush_all` never learns of a revocation; `MPI_Win_sync` does | With no target due, the call checks nothing |
| `null_lock_flush` | `MPI_Win_flush_all` gives `MPI_ERR_RMA_SYNC` at a rank whose only lock is on `MPI_PROC_NULL` | That lock opens no epoch |
| `missing_names` `cancel` | With `mpi_f08`, `MPI_Cancel` of an `intent(in)` request does not compile | Not looked into |
| `booleans`, `sizeof` | Fortran's `MPI_Abi_get_fortran_booleans`, and `MPI_SIZEOF` with `mpif.h`, do not link | They have no binding |
| `key` | Fortran's info key of `MPI_MAX_INFO_KEY` characters is refused | The constant is C's 256, which counts the final zero |
