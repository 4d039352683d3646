# A check of aborts' logs, Python's endings, freed receives and mpifort's check

A tester (a model) tried c18d5cd, 23de7f8 and 2af9dcd on real processes, beside the release 368f791.

## Regressions, all mended

| What a user saw | Now | Test |
|---|---|---|
| `MPI_Abort` ran exit handlers, which deleted a restart file and marked the run as finished | [No fork, and no handlers](../bugs/abort_log.md) | `messages/abort_streams` |
| A finished Python worker's `sys.exit(1)` broke the others' receives from any source | [Only an exception fails the rank](../bugs/python-uncaught.md) | `test_a_worker_that_has_done_its_part_may_exit_with_any_status` |
| Python's `Rget` blocked while its target was paused | It returns at once. 100 and a `Waitall` take 0.46 ms, where they took 3.2, and 0.41 in the release (medians of 41, two stand-in machines) | `test_rget_returns_while_its_target_is_paused` |
| `mpifort` refused a section given to a procedure that chooses a blocking call, or that takes an address for one | A warning, as for deferred-length strings | `test_each_call_gets_its_verdict` |
| The check used up a piped `/dev/stdin`, left `.su` and `.ci` files, and hung on `-I` with a folder named like a source | It does none of these | `test_the_check_takes_no_input_and_leaves_no_statistics`, for the input and the `.su` file |

## What held

- Freed receives: 54 jobs of 8 and 12 ranks, with spares, a spare's death, deaths before and in `MPI_Finalize`, a revocation, a freed communicator, an intercommunicator, and persistent and partitioned requests. One job of 256 ranks with wildcards took 2.5 s.
- Python's collectives on copies: buffers that only the root uses, two gathers into one array, a user's operator on a type with gaps, `Get_status` and `MPI.BOTTOM`, once each.
- Aborts: 60 beside threads that write, 30 from four threads at once, 2 with flang 19's runtime, and one of a binary built with the release.
- 32 commands of `mpifort` from a moved tree, with spaces in paths, were compared with the release by output, status and files. They cover fixed form, CRLF, `-E`, `-M`, `-J`, standard input, response files and version probes. Only six compilations of one module at once differ, and those race in gfortran itself.

## Left as it is

- `mpifort` refuses a strided section with `mpif.h` also where it would do no harm: in `MPI_Ibsend`, with `MPI_PROC_NULL`, or in a branch of `select case` that is never taken. MPI forbids such calls, and `--no-check` builds them.
- By the code, an MPI error in Python waits for pending gets, so a paused target delays it. That was not staged.

## Existing tests that those commits changed

| Test | Verdict |
|---|---|
| `uncaught.py` expects `MPIX_ERR_PROC_FAILED` | Rightly replaced: it still asks for one exact class |
| `test_python.py` passes arguments | As strict |
| `class_component`, `routine_as_argument`, `wrapped_component` and `old_fortran` accept a refusal | As strict: the refusal must have a line and a remedy, the control must build, and the old form stays as `unchecked` |
| `deferred_length_section` | It is back in its first form, and expected to fail, since a warning is no fix |
| Lines that left `tests/cases/open` | Those cases pass |

## Tests that this check changed

`abort_streams` no longer asks for a static C++ file stream, which only the program's destructors can write. It asks that none runs, and its faults now come from a stream's flush.
In `ends.py`, `sys.exit(5)` gives `MPI_ERR_OTHER` in a blocking receive; the wait beside an idle thread became `python_idle_thread-exit`. `sheltered.py` looks at `Rget`'s buffer at the exception, as at `Get`'s.
