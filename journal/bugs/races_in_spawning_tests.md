# Tests of new ranks that could fail by chance

All were faults of the tests, and a model found them. The first showed under a preloaded library that delays threads at random, and the rest by reading.

| Test | Cause | Change |
|---|---|---|
| `test_new_ranks_are_suspended_and_warned_with_the_job`, 3 runs of 14 | It suspended the job, and only then waited for the new rank to print its process number. A respawn can return before that line is out | It reads the number first |
| Each test of `tests/worlds`, at its end | It told only those ranks to finalize whose first line had come. One machine's output can come later than another's | It tells each rank as its line comes |
| Those of `tests/spawning` that ask whether a rank has printed a line | They looked for its process number anywhere in the output. Once the numbers wrap around, 700 is the end of 32700 | The number must begin a line |
| Those that ask which ranks live | A dead rank's number may pass to a stranger | An end that has been seen is final |
| `test_a_loss_before_mpi_init_fails_the_call_and_not_the_job[exit]` | The second new rank may start only after the call has failed, and the test has removed the file that makes it exit. It would pass for one of the next call's | Each of the two has a file of its own, which stays |
| `tests/contract` | A thread that is being reaped shows as `X`, which passed for alive | It counts as gone |

**Cost.** None. No check or limit changed.
