# Small bugs that are still open

Found by models that tested or read the code. No fix was tried. Their cases, in `tests/cases/remains`, are expected to fail.

| Case | What a user sees | Cause |
|---|---|---|
| `missing_names` `cancel` | With `mpi_f08`, `MPI_Cancel` of an `intent(in)` request does not compile | Not looked into |
| `booleans`, `sizeof` | Fortran's `MPI_Abi_get_fortran_booleans`, and `MPI_SIZEOF` with `mpif.h`, do not link | They have no binding |
| `key` | Fortran's info key of `MPI_MAX_INFO_KEY` characters is refused | The constant is C's 256, which counts the final zero |
