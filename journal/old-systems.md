# Building on the systems that clusters run

## The problem

The tree built only on Debian 12 and later. Most clusters run RHEL 8 or 9, give their users no root, and bring compilers
by modules, Spack or conda.

## glibc 2.28

conda-forge's sysroot has the real glibc 2.28, loader included. Linking against it shows only that symbols exist, so CI
also names that loader in its programs, and they run on it. A seccomp filter refuses every call and `madvise` advice
newer than Linux 4.18. It cannot imitate an old `/proc`.

| Missing | Now |
|---|---|
| `sys/rseq.h` | Weak references to glibc's two symbols. One binary then works under an old glibc, where the library registers its own area, and under a new one, which has registered already |
| `MADV_POPULATE_WRITE` | Mostly a hint. Moving pages back in a threaded process depends on it, and there an atomic `or` of zero touches each page |
| `gettid`, `mallinfo2`, `_Fork` | One header, which the build puts before each file only under such a glibc. I first included it by hand, but then every new use breaks a build that its author never runs |

Most errors came not from glibc but from new tools: GCC 15's headers include fewer others, and fmt 11 and 12 moved
`fmt::join` and removed `fmt::localtime`. So CI pairs the oldest glibc and CMake with the newest compiler and libraries,
and Debian 12 covers the middle.

The oldest versions in the manual (GCC 11, fmt 8, Boost 1.74, Python 3.9, libsodium 1.0.18) were built and run by hand.
That found what compiling could not: this libsodium was built without `getrandom`, so it kept `/dev/urandom` open, and
the engine aborted after its fork closed that descriptor.

The gates' stores are x86-64 assembly. An aarch64 form was not written: user-mode emulation has no restartable sequences,
and its memory order needs real hardware to test.

## Packages

The Spack package was installed with Spack 0.23 and the system's libraries as externals, and a package that depends on
`mpi` built with it and ran. The conda recipe was built by rattler-build, whose test kills a lock holder. Neither is in CI.

## Fortran

flang needed `!DIR$ IGNORE_TKR`, its own `ISO_Fortran_binding.h` ahead of GCC's, and its module symbols exported. CMake
3.22 does not know flang, so the compiler is still run by a plain command.

`mpif.h` used to refuse `-fdefault-integer-8`, to stop programs from passing wide integers. Global Arrays uses that option
correctly, with `integer*4` arguments, so at first the refusal was simply dropped. That let every other such program read and write
half-integers with no error. Now `mpifort` answers the option with a second `mpif.h`, which gives `MPI_Init`, `MPI_Comm_rank` and `MPI_Comm_size`
interfaces. The usual header cannot have them, since a `BLOCK DATA` unit may not, and it still refuses the option. Later the second header got [interfaces for every subroutine](bugs/fortran-old-style.md).

Fortran's `MPI_` and `PMPI_` names were one function that called C's `PMPI_`. They are now two, so a C profiler sees the
first and not the second. It doubles the entry points, which compile as two files side by side.

## What makes CI slow

CPU seconds to compile one file at `-O3`, sixteen at once on a shared host, one run each:

| File | As it was | fmt as a library | Precompiled headers | Both |
|---|---|---|---|---|
| `mpi/comm/comm.cpp` | 2.5 | 2.6 | 1.7 | 1.3 |
| `mpi/rma/properties.cpp` | 3.1 | 2.7 | 2.1 | 1.8 |
| `protocol/rma/server.cpp` | 4.4 | 3.9 | 3.6 | 3.5 |
| `launch/watch/words.cpp` | 3.0 | 3.8 | 2.5 | 2.2 |

I expected fmt's header-only mode to be the cost. It is lost in the noise, and linking fmt would add a run-time
dependency. Precompiled headers ship. The slowest single files are those that include CLI11, each ten to twenty times the
usual. They used to leave cores idle at the end of each of four builds in turn, which now run side by side with lint and
with the tests that only compute.
