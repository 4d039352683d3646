# Flushing netCDF and HDF5 without being linked to them

An ocean model keeps its history file open, and [lost all its records](bugs/netcdf_records.md) at each time limit. The program cannot tell which offer is saved, so its only remedy was a sync at every step.

## Options

| Option | Verdict |
|---|---|
| A callback before a save, or an offer that says it will save | It covers every library, but is a new call, and a program that does not use it still loses its records |
| End the ranks by `exit`, whose handlers close HDF5's files | Classic netCDF has no such handler, the program's own may delete its restart files, and a crash gets nothing |
| Call the libraries' entry points before each save | Chosen |

## The obvious calls are wrong

These come from reading netCDF 4.4.1 and 4.10, and HDF5 1.10.9 and 2.

| Obvious | Why not | What is done |
|---|---|---|
| `nc_sync` on every file | It ends a netCDF-4 file's define mode, so the program's `nc_enddef` would fail. No call says whether a file is in that mode. It is collective for PnetCDF | Only classic files get it. A netCDF-4 file's records are HDF5's at once, so `H5Fflush` writes them |
| `nc_sync` on every classic file | It makes a read-only file read its header anew | `nc_set_fill` with an invalid mode changes nothing, and its error says whether the file is read-only |
| `H5Fget_access_plist`, to see whether a file is parallel | In 1.10 it duplicates the file's communicator, which is collective | `H5Fget_mpi_atomicity` is local, and fails for a serial file |
| Asking HDF5 for its open files | That starts the library, also after `H5close` | The public variable behind `H5P_ROOT` says whether it runs |
| Trusting a thread-safe HDF5's lock | With MPI, another thread may hold it in a collective call, for a rank that waits in this save | It is trusted only in a serial build |

netCDF has no public list of its files. Their identifiers are multiples of 65,536, and `count_NCList`, which it exports, says when all have been found.
A rank can also come to a flush from within either library, by a callback or a wait in MPI-IO. So the stack is searched for their frames first.

## Threads

netCDF has no locks, so it can be called only if no other thread may be in it, or enter it.

- **MPI's thread level** proves nothing, since a thread that writes files needs no MPI.
- **Stopping the other threads by a signal** could catch one with the allocator's lock, and would interrupt their sleeps.
- **Requiring a single thread** would leave out every OpenMP model, and every script that imports NumPy.

So each thread's start routine is read from glibc's record, at the offset that glibc publishes for debuggers. The workers of OpenMP and OpenBLAS run only what they are handed, and nobody else is left to hand them anything. Any other thread, or any failure to tell, means no flush.
The first version went by the name under which a library was loaded, and missed OpenBLAS, which conda loads as `libblas.so.3`.

## What was not done

**Parallel files.** Their flush is collective on the file's communicator. The save may be on another, and ranks must take several files in one order. A rank that dies meanwhile fails a call on HDF5's own communicator, from which HDF5 cannot recover, while a save must be able to fail and be repeated.
No test in the suite has such a file, since that needs an HDF5 that is built for this MPI. By hand, the flush's code ran under MPICH with HDF5 1.14.6, PnetCDF and netCDF 4.10.0. One rank of two flushed alone, beside two open parallel files. It did not hang, and its two serial files were whole after a kill.

**`std::ofstream`.** A `filebuf` has its own buffer, and no list knows it. Only a search of the heap for its vtable could find one, and that would also find dead ones.
