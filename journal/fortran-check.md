# Refusing wrong Fortran calls at build time

**The problem.** Several calls used the wrong memory with no error: [sections with `mpif.h`](bugs/fortran-old-style.md), [a component handed on](bugs/fortran-wrapped-component.md), and [gfortran's wrong cells](bugs/fortran-lookalike-buffers.md).
The library gets an address or a descriptor that equals a right one. MPICH and Open MPI fail alike, and the wrong cells show with no MPI at all. Only the compiler sees the argument as it was written.

## Where the facts come from

| Way | Result |
|---|---|
| `-fdump-fortran-original` | **Chosen.** It has every call with resolved generics, folded constants, kinds and bounds. The same reader gives the right verdicts under gfortran 11 to 15 |
| `-Warray-temporaries` | It misses `class(*)` and strings, and names every harmless copy too |
| Parsing the source ourselves | It needs the preprocessor, both source forms and other files' modules |
| Taking the dump from the real compilation | It would save the second parse. But the object would exist before the verdict, and a failure of the dump would fail a right build |

The dump has no line numbers. After a finding, a second run prints the tree with lines, and the nth call of that name in that procedure is taken. The tree drops some branches that are never taken and keeps others, so both readers skip them. If the counts still differ, the message names the procedure.

The checker is in C++, because building a model must not need Python.

## What is refused

A refusal needs a proof, and the rest is a warning. `field(1, :)` of an allocatable array is right if its first extent is 1, so it is warned of. `field(1:n, :)` is often the whole array, so nothing is said, if 1 is the declared lower bound. An allocatable array declares none, and such a range is often its interior without the halo, so that is warned of.
Three rules at first refused right programs, and now warn. A deferred-length array's indices may start above 1. A procedure may choose by an argument between a blocking and a nonblocking call. And it may take an address only for a blocking call with `MPI_BOTTOM`.

**A wrong guess.** The first form refused any reduction of reals with the datatype of another kind. That stopped ROMS, whose single-precision routines pass its double-precision datatype. Those calls are wrong, but a library may hold routines that a program never calls. So a datatype is refused only where an option has widened the reals.

A probe without MPI set the versions. An `associate` name for a row is wrong up to gfortran 14, and right in 15. Components and deferred-length sections are wrong in all of 11 to 15, except sections of a dummy. Under a newer compiler a component gets a warning.

**Deferred-length sections are a limit.** The address is already wrong when the call begins. Built with gfortran 12 and `mpif.h`, the program of `deferred_length_section` fills `names(1:2)` on MPICH 5 and on Open MPI 5 too, and its control passes on both. Its test stays, expected to fail.

## Cost

[The manual](../docs/languages.md#the-check-at-build-time) has the figures. A file is skipped unless its text names a routine that takes a buffer, or includes a file. When any `mpi_` counted, also in comments, MITgcm's check took 31 s where it now takes 6.

## What is left

| Fault | Why no check or library can end it |
|---|---|
| A blocking call stores a copy back into window memory | It is wrong only if another rank writes meanwhile. It is warned of where one file shows that the memory is a window's |
| Bounds that are known only at run time; pointers | There is no proof |
| A procedure in a file that is compiled apart | The dump of a module's user lacks the body. `mpifort --check` with all files covers it. A summary stored beside each module file could do so in ordinary builds |
| flang with `mpif.h` | It has no such dump |

**Tests.** `tests/fortran/test_check.py`, with each form and its right neighbours in `tests/fortran/checked`. The cases in `tests/cases/fortran` that end in `unchecked` are expected to fail, as are `deferred_length_section` and `section_put_undone component`.
