# Callbacks ran under the library's lock

**Found by** a tester of messages (a model).

**How it showed.** Threaded mpi4py deadlocked: a callback waited for the interpreter's lock, which another thread held round `MPI_Comm_rank`.

**Cause.** Every entry point takes one lock, and nothing gave it up round the program's code.

**Fix.** `port::call_out` surrounds attribute callbacks, operators and generalized requests' functions. Three things followed from letting other threads in.

- An attribute is marked while its delete callback runs. Otherwise two threads that set one key would both delete the old value.
- A thread's next wait returns at once after a callout, since another may have completed what it had already looked at.
- The operator of a nonblocking reduction used to run inside the handling of input, and so inside any `port::poll()`.

For the last there were three ways, weighed by reading. Giving up the lock right there leaves input blocked for all threads, so an operator that waits for a receiving thread still deadlocks.
Releasing the input too would make every poll a place where the lock is lost, which the one-sided code does not expect.
So with threads, nonblocking collectives advance at safe points: in `port::wait()`, and at the end of the call that took the input. Waits alone would not do, because a rank that spins on its window never waits.

**Cost.** With threads, an unlock and a lock for each callback. Not timed.

**Tests.** `cases/messages/callback_lock`, `messaging/callbacks.cpp`.
