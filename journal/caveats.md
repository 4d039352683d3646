# Every caveat, and its verdict

**Rule.** A warning, limit or option that excuses a wrong result or a lost write under default settings is a fault. I read the README, every page of `docs/`,
`mpiexec --help` and the journal as of the first release. The verdicts are model-labelled. Misses of speed, and statements of what has not been measured, are not listed.

## Faults, now fixed

Each test is an MPI program, and fails on the first release.

| Caveat | Fix | Test |
|---|---|---|
| A child of `_Fork` or `clone` shares moved pages | No child inherits them ([win-create.md](win-create.md#children)) | `create/children` |
| A threaded `fork` resets the parent's lock of a stream on an edge page (journal only) | The same | `create/children` |
| Not stated anywhere: any child shares `MPI_Win_allocate` and `MPI_Alloc_mem` memory, and its `MPI_Free_mem` zeroes the parent's | The same; `fork` copies it | `create/children` |
| An attribute set in Fortran reads in C as a value | It is kept in a box, whose address C gets. MPICH's `attrlangf90` and `fandcattrf90` now pass too | `fortran/attributes_in_c` |
| With `use mpi`, a strided section in a call that finishes later is undefined | Descriptors, as in `mpi_f08`. A receive into a row had given wrong data, with no error | `fortran/old_sections` |
| Default integers must have 4 bytes, which `mpif.h` did not check | It does not compile with others | `test_fortran.py` (compiles only) |
| `MPI_APPNUM` is always 0 (not in the manual) | The launcher passes it | `objects/appnum` |
| A long epoch whose unlock goes unanswered leaves no report | A report when contact returns ([unanswered-unlocks.md](unanswered-unlocks.md)) | `contract/unanswered` |
| An expelled rank gets `MPIX_ERR_LOCK_LOST` for an epoch in no report | An unlock that has left gets `MPIX_ERR_UNREACHABLE` | `contract/unanswered` |
| Not stated anywhere: `MPIX_Win_revoke` returned before a pending grant, and succeeded on an expelled rank | It waits, and fails there | `contract/locks`, `contract/states` |

## Can still give a wrong result

The first five need a program that breaks a rule of MPI, or ignores an error.

| Caveat | Why it stays |
|---|---|
| With `mpif.h`, a strided section in a call that finishes later | MPI forbids it, and the library sees only the compiler's copy. Interfaces in the header would clash with programs that declare the routines `external`. |
| `MPI_REAL` has 4 bytes under `-fdefault-real-8` | The datatype does not match the buffer. Following the option would break programs that use it rightly for 4-byte reals. |
| The removed `MPI_Address` gives 32 bits in Fortran | Its result is an `INTEGER`. Differences under 2 GiB are right, and refusing wide addresses would refuse those too. |
| File routines only return their refusal | That is MPI's default handler for files. The first refusal is also printed. Ending the job would break programs that test for MPI-IO. |
| Not stated before: `MPIX_RANGE_REWRITTEN` misses plain stores. If a window's owner is told of a report, ignores it and stores there, a later rollback undoes those stores | Nothing can observe a store. Comparing bytes misses equal ones and splits elements, and flagging every range would stop rightful repairs. The reference now says to repair first. |
| Leases need clock rates within 15%, and a clock that counts suspension. Several forward jumps within one promise could shorten it ([simulator.md](simulator.md)) | An assumption about the host, which any bound on a late request needs. Exclusion does not rest on it. |
| Streams are not encrypted, and are authenticated only when they open | It takes an attacker on the path. |

## Sound

Some of these have since been removed as well. The manual has those that remain.

| Caveats | Verdict |
|---|---|
| Ranges in doubt. Holders between an unanswered unlock and its report are not told. A whole epoch leaves no report | Cannot be known; the bytes are whole, and flagged where reported |
| Direct stores cannot be fenced. A dead holder of a shared window is reported for the whole segment. A failed fence or post/start leaves no report. Windows are not replicated | As the contract says, each with an error |
| A silent machine is expelled though it may be alive; an early crash counts as silence; a side without a majority expels nobody; survivors under half cannot expel | An error and a reported loss |
| A cut-off holder may get `MPIX_ERR_UNREACHABLE`; a silence that came and went gives `MPIX_ERR_LOCK_LOST`; a request abandoned before its grant leaves no report | Each is true of the bytes |
| Faults in a row, heavy loss or delay, cut pairs, the silence of most of a job, 8 s more for a new machine, old kernels' timeouts, a healed pair that stays unreachable, wrapper scripts | Late, or an error and a retry. Several pass the 5 s bound, but none changes a byte |
| Messages and collectives wait for a silent machine; constructors wait for live members; the ensemble's gathering waits | Waiting only |
| A failed receive or collective leaves its buffer undefined; a collective fails at some ranks only; a failure sticks; `MPI_Waitall` leaves requests pending | Each follows an error |
| Ranks that disagree about a count can hang; freeing or unmapping a window's array early | The program is erroneous, and no call succeeds with wrong data |
| Reductions round differently in another layout; a short send cannot be cancelled; topologies never reorder; a size too wide is `MPI_UNDEFINED`; `MPI_MAX` accepts `MPI_BYTE` | MPI allows the first four. The last gives the right maximum |
| `MPI_Error_string` gives the latest message of a class | The class is right |
| Pages stay shared while memory is pinned; `mremap` may fail; moved pages follow other settings; some windows take the slow path | Slower, or an error |
| No spawning, ports, sessions or tools interface; sections that `mpi_f08` refuses; modules need the same gfortran; profilers must wrap Fortran | An error |
| A machine misses an abort, or names another reason. An expelled machine may exit with 0 while the rest exit with 1 | No window is affected, and the majority's status is right. See [simulator.md](simulator.md) |
| A few lines of output may appear twice without the launcher; the ensemble may print its report twice, and omits a dead rank's last second from its counts | Nothing is lost from the output or the answer |
| Slurm and PBS need the allocation kept; `srun` alone is refused; a death before the ensemble's clock starts | The job ends, with a cause |
| A report that nobody repairs is kept; heartbeats fragment past 1,100 machines | Memory and speed |
| `--expel-after`, `--hold-limit`, `--initial-errhandler`, `--timeout`, `--start-timeout`; options that are accepted and ignored | No option turns a protection on. `--hold-limit 0`, which allows an endless wait, is not the default |

## Failures in outside suites

None in `ft` or ulfm-testing is a wrong result. I linked the three `ft` tests with a wrapper that prints each reduction's result, and ran each five times on one machine and five on four.

| Test | Seen |
|---|---|
| `ft/agree`, `ft/bcast` | All 30 survivors of each had counted 0 errors. "Found 32765 errors" is the unset result of a final `MPI_Reduce` that returned `MPIX_ERR_PROC_FAILED`. |
| `ft/revoke_shrink` | 290 allreduces succeeded, all with the right sum. The 30 wrong sums all came with an error, which the test ignores. |
| ulfm-testing 3 (read, not rerun) | It passes only if `MPIX_FT` says that failures cannot be tolerated. |

The other failures in `docs/conformance.md` are errors where the test wanted none, or the reverse. The result of `coll/coll_large` is still unknown, for lack of memory.

## A second reading, after the engine's rewrite

The README and `docs/` were read again by somebody who wrote none of the system. Nothing was run for this. These can give a wrong result or lose a write, with no error, under default settings.

| Caveat | Standing |
|---|---|
| `mpif.h` accepted `-fdefault-integer-8`, while calls read and write 4 bytes | **It had come back, and is fixed** ([old-systems.md](old-systems.md#fortran)). A program that passes narrow integers to the three checked calls and wide ones to others still compiles |
| With threads at `MPI_Win_free`, an `O_DIRECT` read or a priority-inheriting wait that starts while the pages move back is lost | **It was a fault, and is fixed:** no page moves in a program that asks for threads ([win-create.md](win-create.md#threads-narrowed)). Test: `create/threads` |
| A machine that was paused with its clock can apply an abandoned write after a later epoch, until it hears from the job | No lease can prevent it ([03-leases.md](03-leases.md#a-clock-that-stands-still)). The promises' page had hidden it behind a link |
| A reclaim does not fence a file write | The kernel has the write, not the engine. **One part was a fault, and is fixed:** a rank that knew of its expulsion could write, resize and delete files for 10 s more. Test: `contract/states` |
| Pages stay shared if the process has pinned memory or an AIO context at `MPI_Win_free`, and `MADV_DONTNEED` then leaves their old bytes, where an allocator such as jemalloc expects zeros | From reading; **open.** It needs a pin that began while the window lived. The kernel does not say which pages are pinned, and moving one would lose a device's write |
| A majority that misses an `MPI_Abort` expels its machine, and may exit with 0 | The ranks are reported lost, and the program must have noticed that |
| `MPIX_RANGE_REWRITTEN` misses plain stores; sections in `mpif.h`; `MPI_REAL`; `MPI_Address`; a wild pointer into another rank's window; file errors that nobody checks | The program breaks a rule or ignores an error, as above |
