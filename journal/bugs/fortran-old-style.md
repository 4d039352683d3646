# Mistakes with `mpif.h` gave wrong answers and no error

Found by a tester of the clients (a model). Each program breaks a rule of MPI.

| Case | How it showed | Now |
|---|---|---|
| `integer8` | Under `-fdefault-integer-8`, half an integer was written, since only three routines had interfaces | The header for wide integers has one for every subroutine, so it does not compile |
| `address` | `MPI_Address` cut an address to 32 bits, and its use with `MPI_BOTTOM` crashed | `MPI_ERR_BUFFER`, unless something is mapped at the cut address |
| `section` | A nonblocking receive filled a copy that the compiler had freed | [Refused at build time](../fortran-check.md) |
| `real8` | Under `-fdefault-real-8`, `MPI_REAL` covered half of an array | The same |

**Why the library cannot see two.** In `section` the library gets an address, as for any array. Only an assumed-rank interface gives more, and that would stop the header from compiling with `-std=f95` to `-std=f2008`, and make the compiler reject the loose arguments for which programs still use it. `use mpi` is that interface.
In `real8` the calls are those of a right program that passes `real(4)` as `MPI_REAL` under the same option, as the manual allows. Making `MPI_REAL` wider would overrun its buffers, and making it invalid would stop it.

**Cost.** With wide integers, `mpif.h` is as strict as `use mpi`, also about a wide count that happened to work. A call with `MPI_BOTTOM` and an address below 2 GiB makes one system call.

**Tests.** `fortran/old_fortran`, where `section` and `real8` are expected to fail without the check.
