# Wide integers were unchecked behind `use mpi, only:`

Found by a tester (a model).

**How it showed.** A program imported only constants, and was built with `-fdefault-integer-8`. `MPI_Type_indexed` misread its arrays, and a broadcast succeeded with half of the data.

**Cause.** The interfaces were the only guard, and `only:` leaves them out. So do the `PMPI_` names of the `mpi` module.

**Fix.** Under that option, `mpifort` refuses a call with no interface that passes 8-byte integers or logicals where MPI writes a 4-byte one, or reads an array of them. The places are generated from `api/`, so buffers, addresses and a program's own `mpi_` names pass. A scalar that is only read passes too, because its first four bytes hold its value.

**Cost.** Under that option, every file that names MPI is parsed twice.

**Tests.** `fortran/wide_only`; `tests/fortran/checked/wide.f90`.
