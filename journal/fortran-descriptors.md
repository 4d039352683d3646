# Fortran buffers: the compiler's own descriptor, for every call

## The problem

By address, a compiler stores a whole section back after a receive, and gfortran does not pack a row that `associate` has named. By the standard's descriptor, gfortran gets components wrong, and that of `cells%u` equals, field for field, that of a row `a(2, :)`.

## Options

Some 65 forms of argument were passed to each kind of dummy under gfortran 12.2, and to the first and last under 11, 13, 14 and 15.

| Dummy | A component arrives as | Against |
|---|---|---|
| `bind(C)`, refusing what may be a component | a row does | every row of a halo is refused, and `cells` is damaged before the call |
| `class(*)` | its parent array, with an element size that is not its type's | a pointer to a component of derived type loses its step with no trace; no `type(*)` argument compiles |
| `type(*), dimension(..)` without `bind(C)` | a packed copy whose bounds start at 0, or a pointer whose span exceeds its element | see below |

The last was built. An earlier try dropped it, in the belief that the copy looks like a plain array that starts at 0. That holds only for gfortran 11, which therefore refuses such whole arrays too: later versions pass those from 1.
A check in `mpifort` was not tried, since CMake and Meson take its options and run the compiler themselves.

I first gave descriptors only to buffers that are written, to spare sends the change. The row named by `associate` then still went wrong in `MPI_Send`.

## Old programs

The symbols are the standard's, `_fts` and `_f08ts`, which 0.1.0 used for `bind(C)` procedures. One function serves both, and tells the layouts apart by the word in which one has an element's size and the other a type. Every routine also keeps its symbol that takes addresses.

## Blocking calls

A written buffer that one count and datatype describe becomes a vector datatype, so the receive goes straight to its cells. Any other is packed, and only the bytes that the call changed are stored back.

## Cost

- Strided sections in blocking calls are slower. At one rank on a busy host, the median of three runs: `MPI_Sendrecv` of a row of 200 doubles went from 0.79 to 2.4 µs, `MPI_Allreduce` into such a row from 0.57 to 3.7 µs, and `MPI_Sendrecv` of a scalar from 0.20 to 0.23 µs. The packing was not tuned.
- A `type(*)` scalar or assumed-size dummy can no longer be handed on to a blocking call, as the standard forbids for its own interfaces.
- Some right buffers [look like wrong ones](bugs/fortran-lookalike-buffers.md), and are refused with them.
- gfortran 12 and 13 crash on `z%im` of an array.
- The library relies on gfortran's layout and on its bounds for copies. `tests/fortran/components.f90` fails if they change.
