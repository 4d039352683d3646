# The engine under ThreadSanitizer

**Problem.** The control thread, the workers, the liveness thread and the scrapper share state under 18 kinds of mutex and many atomics. The sanitizer saw only two unit tests of the queues.

## What to run

| Option | Build, CPU seconds | Outcome |
|---|--:|---|
| Threaded unit tests with a fake host | Not built | They would leave out `src/engine`, where the threads meet |
| A selection of the existing tests | Several large test programs more | Run once: 95 passed, with no report. Most put one rank on a machine, or bind its ranks to one core, and so have one worker. Many have bounds in seconds |
| **One workload with five ranks to a machine, bound to different processors, and a few tests of messages** | 890 from nothing, on a loaded host | Chosen. Seven jobs of 6 to 15 s on 4 cores each, with no bound but the harness's. The tests count the workers |

Nearly all of that build is the product. The ranks' library is instrumented too, so `MPI_THREAD_MULTIPLE` is checked on the way.

## Races found

None, and there is no suppression. So the work was to show that one would be found.

| Planted | Result |
|---|---|
| A counter shared by workers; by the control and liveness threads; by the control thread and the scrapper | Each failed `test_a_death[crash]` with the sanitizer's report |
| A race, and `SIGKILL` to the engine in the next statement | The report was in the job's output. It is written at the access, to the standard error that the engine inherits |
| Each of 17 mutexes, all but the scrapper's, hidden from the sanitizer in turn but still locked | `test_a_death[crash]` alone found 15 |
| The 16th, `relayed_mutex_` | Relays need 40 senders. `test_a_crowd_that_uses_relays` was added, with 44 machines, and finds it |
| The 17th, a link's `input_mutex` | Hiding it shows nothing, since each holder also takes the link's other mutex, which orders them. With it really removed, both `test_a_death` cases failed |

## Wrong guesses

- I expected to find races, and false reports from the fences, which the sanitizer ignores. Neither came. The fences order the engine against ranks, which it cannot see anyway.
- I took the miss of `input_mutex` for a lack of long inputs, and added puts of single bytes. The hidden mutex was still missed, because the probe was at fault.
- The first version of the tests kept asking for the status of a job that had ended, for 60 s. They now stop when it does.

## Left

- Memory that processes share, such as mailboxes, gates and windows, is checked only between one process's threads. The queues' unit tests put both ends in one process.
- Nothing in the status shows a relay, so the crowd's test cannot check that one was used. No relay fails in it.
- Spares and agreements on the loss of a majority ran under the sanitizer only in the selection above.

## mpi4py

Its tests always skipped. None of conda-forge's builds, from 2.0.0 to 4.1.2, uses the standard ABI: each needs MPICH, Open MPI or Intel MPI.
Debian's source package, 3.1.4, builds unchanged with our `mpicc`, in 103 CPU seconds at `-O0`, and its tests here pass. That version lacks `Comm.Shrink` and its kin, which they do not use.
