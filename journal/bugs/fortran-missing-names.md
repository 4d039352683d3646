# Fortran lacked some names, forms and old symbols

Found by testers of the clients and of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| `MPI_Cancel` of an `intent(in)` request did not compile | C takes it by address, so it was described as `inout` | It is `intent(in)`, and an unchanged handle is not stored |
| `MPI_Abi_get_fortran_booleans` and `_set_` did not link | They were described as C's only | They have bindings |
| A key of `MPI_MAX_INFO_KEY` characters was refused | The constant was C's, which counts the null | It and `MPI_MAX_OBJECT_NAME` are one less in Fortran |
| 52 `mpi_file_*_f08_` symbols were gone under one soname | They were the first release's stubs for MPI-IO, and became `_f08ts_` when that was written. Programs built at `39e78e4` never used them | Every routine keeps a symbol that takes addresses |

**What is left.** `MPI_SIZEOF` does not link with `mpif.h`. It needs an assumed-rank interface, which would stop every program that includes the header from compiling with `-std=f95` to `-std=f2008`, or one for each type and rank in every program unit. MPI has deprecated it for `storage_size`.
C has no `MPI_F_STATUS_IGNORE`: `mpif.h` and the `mpi` module have [markers of their own](fortran-second-module.md), and one pointer cannot equal both.

**Tests.** `remains/missing_names`, where `sizeof` is expected to fail; `tests/fortran/old_modules.f90`.
