# A review of the layout

Lint and a search for repeated lines had passed, but nobody had read the source as a stranger would.

## Method

- **Read:** the sources of `src/launch`, `src/base`, `src/data` and `src/mpi/{message,comm,recovery,datatype,topology,binding}`, the build files,
  the ensemble but for its model, and the manual. Read in part: `src/mpi/{collective,port,rma,core}`, `src/engine`, `src/protocol` and the tests.
  A later pass read `src/fortran`, `src/wire`, the API generator and most of the benchmark's driver and workloads, and found no fault in them.
- **Dead code:** a build with `-O0 -ffunction-sections -fkeep-inline-functions` and `--gc-sections`, then every symbol of ours that no shipped
  binary kept. That misses virtual functions and templates that are never instantiated, so I also listed names that occur only once.
- **Layers:** the graph of includes between folders.
- **Use:** `make demo`, `make`, the guide, the Fortran example and the `tidelock` commands, from a fresh clone whose path has a space.

A script found no C or C++ function over 70 lines, and no broken link in the manual.

## Changed

| Finding | Change |
|---|---|
| `launch/system` included the plan, which called it | It now holds `UserError`, `Address` and the text and file readers, and depends on nothing else in the launcher |
| `rank_spec.cpp` specified, bound and forked a rank | Three files. The default binding had no test, and has one |
| The check of a rank's range stood six times; that of a tag, and the 128-bit float, twice | Once each |
| The barrier shared a file with the broadcast, and an allgather worked out for itself which group goes first | Its own file; `Comm::local_first` |
| Three functions had no caller | Deleted. A fourth, `Consensus::rounds_decided`, serves a test |
| CMake skipped folders and targets that did not exist yet | A missing part is an error |
| Bug: a host that called after the start had failed held `mpiexec` for 66 s | See [launcher.md](launcher.md) |
| Bug: `external32` swapped the halves of `MPI_COMPLEX4` | Fixed, with a test |
| Bug: `--port 65535 --machines 2` wrapped round to "any port" | Refused, with a test |

## Left

- **The library's folders include each other.** A request holds its communicator, whose destructor closes its messages and agreements. Breaking
  that takes an interface with one implementation, which would be harder to follow.
- **`point_to_point.cpp` has nine one-line sends** of one shape. They are a table of modes, with the logic in one place.
- **libsodium's hash is called at seven places**, with different lengths and keys. Each is one call, and a wrapper would save only a cast.
- **`tests/messaging` has its own frame for cases**, beside `harness/program.hpp`. It can run all cases in one job, in order, which the other cannot.
  Merging them means editing fault tests for no new check.
