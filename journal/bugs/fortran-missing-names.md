# Fortran lacked some names, forms and old symbols

Found by testers of the clients and of the operator's tools (models).

| How it showed | Cause | Fix |
|---|---|---|
| `MPI_Cancel` of an `intent(in)` request did not compile | C takes it by address, so it was described as `inout` | It is `intent(in)`, and an unchanged handle is not stored |
| `MPI_Abi_get_fortran_booleans` and `_set_` did not link | They were described as C's only | They have bindings |
| A key of `MPI_MAX_INFO_KEY` characters was refused | The constant was C's, which counts the null | It and `MPI_MAX_OBJECT_NAME` are one less in Fortran |
| 52 `mpi_file_*_f08_` symbols were gone under one soname | They were the first release's stubs for MPI-IO, and became `_f08ts_` when that was written. Programs built at `39e78e4` never used them | Every routine keeps a symbol that takes addresses |
| C had no `MPI_F_STATUS_IGNORE`, nor its three like names | `mpif.h` and the `mpi` module had [markers of their own](fortran-second-module.md), and one pointer cannot equal both | The module's marker is bound to the symbol of the header's common block. The C library has the pointers, so that C links without Fortran, and the Fortran library sets them. Objects built earlier run as before, but must be built again for C to know the module's marker |

**What is left.** `MPI_SIZEOF` does not link with `mpif.h`, nor does it with that of MPICH 5.0.2. MPI has deprecated it for `storage_size`.

| Way | Result |
|---|---|
| An assumed-rank interface, on paper | No program that includes the header would compile with `-std=f95` to `-std=f2008` |
| A generic name with a procedure for each of 8 kinds and 8 ranks ([the patch](../paths/sizeof-in-header.patch)) | Calls found the right procedure with gfortran 12 and flang 19, and with gfortran also under `-std=f95` and `-freal-4-real-8`. But a unit that uses two modules that each include the header then gets gfortran's warning "Although not referenced, generic interface 'mpi_sizeof' has ambiguous interfaces". That would fail right builds that have `-Werror` and never call it. 200 empty units also took 3.8 s to compile and not 1.8 s, in one run on a busy host. It was undone |

**Tests.** `fortran/missing_names`, where `sizeof` is expected to fail; `fortran/status_ignore_in_c`; `tests/fortran/old_modules.f90`.
