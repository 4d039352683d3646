# Checks of release 0.5.0

All ran on five cores of one host, on the last day. The commit is named with each, since fixes were still landing.

## Packages and the demo (`590504b5`)

| Check | Result |
|---|---|
| `make` and `make demo` in a fresh clone | Both demos end bit-identical, and the clone stays clean |
| `make package`, installed by `apt` into a minimal Debian 12 from `debootstrap` | Both demos pass there as an ordinary user |
| The conda recipe with `rattler-build`, installed into a new environment | Its own test and both demos pass |
| Both demos again, from a build folder at `ed7f05e8` | Bit-identical |
| The Spack recipe | Not run |

**The storm-surge demo could not run from a package.** It wanted a program from the build folder, and wrote into that folder. Compiling the example in the script would have needed three
header libraries on the user's host, so the program is now installed in `libexec/tidelock`, where the build folder has a link to it. The plain demo deleted `faults` and `calm` in whatever folder it was given. Both now need a new folder.

## Programs of 0.4.0 (`cf3f213f`)

These were compiled against a real build of `368f791`. Then its two libraries, `mpiexec` and `tidelock` were replaced by the new ones. No exported symbol has gone, no exported variable has changed size, and no line of `mpi.h`, `mpi-ext.h` or `mpif.h` has gone.

| Programs | Result |
|---|---|
| The old C++ ensemble, through its whole demo of kills, a pause, a silence and spares | Bit-identical. With a kill, six members also give the answer that the old library gives without one |
| One program with `mpif.h`, `use mpi` and `use mpi_f08`: a holder dies, and the others shrink and repair | Right on one machine and on four |
| The old tests of Fortran, Python (old module, mpi4py 3.1.4 built with the old wrapper), the ensemble and the guide's C and Fortran programs | 112 of 113 |
| The old tests of files, messages, objects, created windows and collectives | 228 of 230 |
| The old contract tests, without two of their layouts and the two cases marked * | 601 of 604 |

Running the old tests found missing upgrade steps better than reading 324 commit subjects did. Each failure is a change that was meant:

| Old test | Cause | Was the step listed? |
|---|---|---|
| `lock_all_takes_each_target_at_first_use`, `lock_all_joins_readers_ahead_of_a_writer`*, `flush_covers_what_another_thread_is_flushing`* | They hang, because `MPI_Win_lock_all` and exclusive locks now take turns | Yes |
| `nobody_waits_for_a_rank_that_left_an_error_uncaught` | An uncaught exception fails its rank | Yes |
| `locks_order_the_calls` | It delays rank 1's part of a collective write, which rank 0 now makes | None is needed |
| `expelled_rank_is_not_told_that_an_applied_epoch_lost_its_lock` | A frozen rank's queued epoch is dropped, not applied | Added |

One more step was missing. A program finds the library in the prefix that built it, so after an install into another prefix `MPI_Init` refuses it until `LD_LIBRARY_PATH` is set.

## Outside suites

[The results](../../docs/internals/conformance.md) show no regression. MPICH's C tests ran at `051b1842` and again at `f56da721`; its `ft`, `spawn` and Fortran tests and mpi4py's modules last at `cf3f213f`; the generated datatypes and the other suites at `051b1842` or `cf3f213f`.
Early copies were in use: under `strace`, each of four ranks of `coll/allred` sent about 470 datagrams. Jobs of more than five ranks had too few cores for them.

MPICH's makefiles give a few mixed-language tests two options of its own. `-mpi-fortran` was dropped, and `-lmpifort` was pointed at `libtidelock_fortran`.

Three things looked like bugs, and were not:

| Sign | What it was |
|---|---|
| `osu_fop_latency -c` found a wrong value in 5 of 12 runs with flushes | The target checks for one addition after a barrier, while the origin goes on adding. Each value was a whole number of additions. With one iteration, 120 of 120 runs passed |
| `threads/pt2pt/multisend4` printed "No Errors" just as it reached a limit of 60 s | Its 25 threads spin in a barrier of their own, and shared five cores with two other jobs. Alone it takes 16.9 s, and 16.7 s on 0.4.0 |
| `rma/large_acc_flush_local` took 15.5 s, against 9.2 s on 0.4.0 | Noise. Three more pairs took 8.5 to 9.0 s, against 7.3 to 9.5 s |

ulfm-testing's `revshrinkkillrecover` never ends. It was stopped after 40 s, when on four machines it had replaced 80 ranks.

### Earlier results that were not repeated

- The Parallel Research Kernels passed on 0.1.0. They and OSU's benchmarks were 162 cases together.
- All 256 of MPICH's cases with generated datatypes passed on 0.1.0, with the 16 large ones that were now left out.
- HDF5's 30 parallel tests passed on 6 ranks.
- ROMS (655d0626) wrote its four upwelling files through parallel netCDF-4, on 2×2 tiles for 288 steps. Every value equalled that on MPICH 5.0.2, but for the periodic edge columns, which ROMS leaves unwritten in that mode.
  On 0.1.0, its serial output after 1,440 steps equalled MPICH's too.
