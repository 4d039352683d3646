# One description for every binding

## The problem

MPI 5.0 has some 660 C entry points, counting large-count forms, and each needs a `PMPI_` twin and up
to four Fortran procedures. All must take the library lock, check the phase and send errors to the
right handler. Written by hand, they would disagree.

## Choices

**A small notation, not YAML or parsed C.** A C header cannot say which `int` is a Fortran logical or
index, or how long an array of handles is, and Fortran needs both. YAML would spend a line on each
parameter. With named runs of parameters, several names on a line, and `collective` for the three forms
of a collective, that chapter's 129 C routines take 30 lines. Neither alternative was built. The
signatures are checked by declaring MPICH's prototypes again after our header, where any difference is
a compile error. `tests/abi` keeps doing that.

**One implementation for the plain and `_c` forms.** Scalars widen for free, and arrays arrive as a view
with a width flag, so nothing is copied. The first plan missed that `MPI_Type_get_envelope` must say
which form built a datatype. A flag set by those wrappers fixed that without changing any signature.

**Exceptions inside, codes outside.** The wrapper of `MPI_Put` compiles to about 30 instructions with no
call but the implementation's: two tests for threads and one for the phase. `MPI_Comm_rank` takes 7 ns,
as MPICH's does. The two `MPI_Init` wrappers take no lock, since one that began unthreaded and ended
threaded would release a lock it never took.

**The generator runs when CMake configures.** As a build step, every target that includes `mpi.h` would
need an ordering rule, and so would clang-tidy. Unchanged files keep their dates.

**The C++ runtime is linked in.** A C program that only loads the library:

| | Anonymous memory | CPU for 500 starts |
|---|---|---|
| Shared libstdc++ | 232 kB | 1.61 s |
| Static, hidden by the version script | 164 kB | 1.22 s |

That is one run each on a busy host. The cost is a larger file, which ranks share.

**Refusals are heard.** File routines return their errors by default, and many programs never look. So
the first refusal also goes to standard error.

## What mpi4py showed

I expected the standard ABI to be all that mpi4py needs. Its source showed otherwise: it enables the
ULFM calls by vendor name, and for any other library compiles stand-ins, of which `Get_failed` always
returns an empty group. That is a silent wrong answer in exactly the programs Tidelock is for. Build
flags in the manual would fix it only for those who read them, and posing as Open MPI would bring in
workarounds for its bugs. So `mpi.h` defines mpi4py's feature macros when `Python.h` came first.

Its suite then found seven faults that our own tests had not, among them a hang after cancelling a
synchronous send to oneself, and a send to `MPI_PROC_NULL` that ignored a revocation.
