# Python freed the buffers of messages that were under way

Found by a tester of the clients (a model).

**How it showed.** After a death, `comm.sendrecv` raised at one rank, and its live receiver got other bytes than were sent, with success. A receive that was dropped after a failed `waitall` was later filled, in freed memory.

**Cause.** mpi4py's `sendrecv` is an `MPI_Isend`, a receive and a wait. When the receive raises, the pickle is freed, and the library hears nothing. Any request that an exception leaves behind goes the same way.

**Fix.** In a process that holds a Python interpreter, a call that returns an error first moves every pending send and receive to memory of the library's. A receive is copied to its buffer by the wait or test that completes it, which shows that the program still has both. `MPI_Request_free` gives it its buffer back.

**Other ways.** Copying every `MPI_Isend` would slow runs without errors. Failing the pending requests would break programs that wait for them again. C programs own their buffers until the wait, so they are spared the copies.

**Cost.** At an error, one copy of each pending message, and a look at each request. Those messages are streamed within a machine too.

**What a tester (a model) found in the first form.** A receive that was freed after an error lost its message, and each error looked at every request, so 40,000 errors took 22 s. Now only an error after a new transfer looks.

**Still open.** Nonblocking collective, one-sided and file calls use the program's buffers in place. Halting them until the next wait would hang correct programs. `messages/python_dropped_collective` is expected to fail.
An uncaught exception that is not MPI's moves no buffer, so a pending receive can crash its rank as Python ends. `messages/python_uncaught` is expected to fail.

**Tests.** `test_messages_outlive_the_buffers_that_an_exception_frees`, `test_errors_cost_little_and_a_freed_receive_is_filled`.
