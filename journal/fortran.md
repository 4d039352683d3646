# Fortran: modules of interfaces over C++ entry points

## The problem

Ocean models use `mpif.h`, `use mpi` and `use mpi_f08`, and halo code passes array sections such as
`a(i, :, :)`. For an ordinary call a compiler copies a strided section to a temporary and frees it on
return. `MPI_Get` or `MPI_Irecv` then writes to freed memory, with no error.

## Options

| Option | For | Against |
|---|---|---|
| Fortran bodies for `mpi_f08` that call C | the usual way | a second layer in every call, and some 590 more procedures to compile |
| Interfaces only, buffers by address | one C++ function serves all three bindings | strided sections go wrong in silence |
| Interfaces only, descriptors where a buffer outlives the call | as cheap elsewhere; sections work or are refused | a second entry point for those routines |

Only the third was built. A `bind(C)` handle is passed as an integer is, and an absent `ierror` is a
null pointer, so most `mpi_f08` symbols are aliases. A strided section becomes a nested vector
datatype. Where no single count and datatype describe the buffer, as in `MPI_Iallreduce`, the call
fails and names the argument. `use mpi` at first kept the old behaviour, and now takes descriptors too
([caveats.md](caveats.md)). `mpif.h` has no interfaces, so it cannot. Blocking calls [followed later](fortran-descriptors.md).

I expected descriptors to cost about 10 ns a call. Lock, put and unlock took 105 ns from C, 111 ns from
`use mpi` and 114 ns from `mpi_f08`. MPICH's put goes from 54 ns in C to 111 ns in its `mpi_f08`.

## Smaller choices

- Operators and error handlers need no trampoline. C hands them their handle by address, and the low
  half of a handle is its Fortran value. Attribute and generalized-request callbacks do need one.
- No argument has `intent(out)`, which lets gfortran discard the old value in
  `MPI_Comm_dup(comm, comm)`.
- Handle results go through a temporary, so `MPI_Comm_idup` and `MPIX_Comm_ishrink` must write the new
  handle before they return. The tests call both.
- `MPI_WTIME` is `real(kind=8)`, since `-fdefault-real-8` would double a `double precision`.
- The modules compile in 1.4 s and the entry points in 6.4 s. `-O1` saved 1.9 s of that, which was not
  worth a special case. gfortran is a plain custom command, so the demo needs no Fortran compiler.

## ROMS

The upwelling case built unchanged, and gave MPICH's results exactly on the first run. It was slower: 2.2
times on one machine, and 4.3 times on four beside MPICH over TCP. Its own profile puts about half of
its time in 2-D halo exchanges. Each such message passes through one engine on a machine and two
between machines. The host had more runnable processes than cores throughout, which may cost a runtime
that sleeps more than one that spins. I did not separate the two causes.
