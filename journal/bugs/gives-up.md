# A rank that gave up and finalized hung those who waited for it

Found by a tester of the clients (a model).

**How it showed.** After a death, one rank had an error and called `MPI_Finalize`, as mpi4py does after any uncaught exception. Others were waiting for it in a receive or a collective, and it waited for them. The job never ended.

**Cause.** A finalizing rank is alive, and nothing told a waiting call that it would never do its part.

**Fix.** A rank that knows of an error or a failure, and has waited a second in `MPI_Finalize`, says one word to the job. From then on a call that has waited 2 s sends an inquiry to the ranks that it needs, and only a finalizing rank answers.
The answer travels behind that rank's messages, so one with no frame before it proves that nothing more will come. Messages and collectives then fail with `MPI_ERR_OTHER`. An agreement goes on as if the rank had failed, so shrinking and `MPI_Win_free` succeed.

**Other ways.** These were rejected on paper.

| Way | Why not |
|---|---|
| Broadcast that a rank has finalized | The news overtakes its messages, and costs a broadcast for each rank |
| Send a last message to every rank | It opens a connection between every two machines |
| End the finalizing rank, so that the others see a death | It loses what the program does after `MPI_Finalize`, even where a later revocation would have ended the wait |
| Give `MPIX_ERR_PROC_FAILED` | A loop that acknowledges failures and retries would find none to acknowledge, and never end |

**Cost.** A test of a flag for each frame and each wait. A wait for a finalized rank that a much later revocation would have ended now gets `MPI_ERR_OTHER` first.

**What a tester (a model) found in the first form.** It took a process for one thread until a second had made a call, so a worker's late first send lost to a false error. It now counts the process's threads (`messages/thread_sender`). Nonblocking file calls were left out (`messages/iwrite_deserter`), and without threads a nonblocking collective that gave up was resumed, and crashed.

**Still open.** A loop of tests, and a wait that another rank or thread could still end, cannot be told from a correct program. A job without any error or failure is left alone. `messages/polls_deserter` is expected to fail.
No runtime can end that loop rightly: up to any moment, its calls are those of a program that will cancel the receive next, for which an error is wrong. On MPICH 5.0.2 the tests give no error either, and even the control's `MPI_Wait` was still waiting after 12 s.

**Tests.** `test_a_rank_gives_up_and_finalizes`, `test_nobody_waits_for_a_rank_that_left_an_error_uncaught`.

**An idle thread.** At first only threads that had made a call counted as able to end a wait. A tester (a model) showed a correct program whose worker had not yet made one, and it got a false error. Now every thread counts, and a second tester showed the price: with a pool of idle threads, mpi4py's `request.wait()` hangs as in 0.3.0. We kept the hang of a failed program over the error in a correct one. `every_wait_ends` lost its threads with that change, and an uncaught exception [no longer finalizes](python-uncaught.md).

**A rank that exits with a failure.** After Python's `sys.exit` with a status other than 0, the job fails whatever the others do, so there is no correct run to protect. Such a rank gives another answer, which also ends tests, probes and waits beside other threads.
A collective cannot be cancelled, so its tests now end for any finalizing rank. A C program's loop of tests for a send or receive stays open: one that polls for a minute and then cancels makes the same calls.
The tests are `python/python_idle_thread-exit`, `messages/polls_deserter-barrier` and `test_nobody_polls_for_a_script_that_has_exited_with_a_failure`.
`MPI_Buffer_detach` now drops its messages for a finalizing rank, as it does for a failed one (`messages/detach_deserter`).

**Tried since.** With tests ended as waits are, `polls_deserter` held. But a correct program that polls for 5 s and then cancels got `MPI_ERR_OTHER`, where it now gets no error. That was undone.
