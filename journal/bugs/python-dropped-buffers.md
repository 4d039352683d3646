# Python freed the buffers of messages that were under way

Found by a tester of the clients (a model).

**How it showed.** After a death, `comm.sendrecv` raised at one rank, and its live receiver got other bytes than were sent, with success. A receive that was dropped after a failed `waitall` was later filled, in freed memory.

**Cause.** mpi4py's `sendrecv` is an `MPI_Isend`, a receive and a wait. When the receive raises, the pickle is freed, and the library hears nothing. Any request that an exception leaves behind goes the same way.

**Fix.** In a process that holds a Python interpreter, a call that returns an error first moves every pending send and receive to memory of the library's. A receive is copied to its buffer by the wait or test that completes it, which shows that the program still has both. `MPI_Request_free` gives it its buffer back.

**Other ways.** Copying every `MPI_Isend` would slow runs without errors. Failing the pending requests would break programs that wait for them again. C programs own their buffers until the wait, so they are spared the copies.

**Cost.** At an error, one copy of each pending message, and a look at each request. Those messages are streamed within a machine too.

**What a tester (a model) found in the first form.** A receive that was freed after an error lost its message, and each error looked at every request, so 40,000 errors took 22 s. Now only an error after a new transfer looks.

## The other calls

A dropped `Ibcast` wrote its freed buffer, as with MPICH. Their algorithms cannot change buffers halfway, and halting them until the next wait would hang correct programs.

| Call | Choice | Why |
|---|---|---|
| Collectives, collective file calls, `MPIX_Comm_iagree` | Packed copies from the start, stored by the completing wait | No algorithm changes, and any kind of exception is covered. Outputs are loaded too, so a short read keeps the rest |
| `Rget`, `Rget_accumulate` | As `Get`, below | A copy was the first plan. But a flush must fill the buffer before any wait, and a flush does not show that the buffer still lives |
| `Get` and the fetches | An MPI error first waits for them | They have no request, and the commonest case is a second `Lock` that raises. Waiting in each call would cost the overlap in every run |
| A freed send | Copied at `MPI_Request_free` | The interpreter frees its buffer before mpi4py finalizes |

**Cost.** Two Python ranks on two stand-in machines of a busy host. Each figure is the range of three runs' medians of 41 calls.

| Call | Before | After |
|---|--:|--:|
| `Iallreduce` and its wait, 8 bytes | 19 to 30 µs | 19 to 21 µs |
| The same, 8 MiB | 5 to 9 ms | 20 to 21 ms |

At first `Rget` finished within its call. Then 100 of them and a `Waitall` took 22 ms in place of 0.3, and a program that polls its request stood still while the target was paused. That was undone, so its buffer is as safe as a receive's.
mpi4py 3.1.4's own tests of nonblocking collectives, request-based one-sided calls and files pass with the copies (170 tests, 3 ranks).

**Left as it is.** A send, receive or get that the program drops without any MPI error uses the freed buffer, on any MPI. Always copying sends would end the single copy of long messages, and always copying receives would leave stale data in programs that never wait for them and work today.

**Tests.** `test_messages_outlive_the_buffers_that_an_exception_frees`, `test_errors_cost_little_and_a_freed_receive_is_filled`, `test_no_call_uses_the_buffers_of_a_dropped_request`, `python/python_dropped_collective`.

The library has since come to [keep such buffers alive](../python-owners.md), and an error [no longer waits for fetches](python_error_awaits_grant.md).
