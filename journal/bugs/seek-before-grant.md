# File calls read the size before a pending lock was granted

Found by a tester of the clients (a model).

**How it showed.** Lock, seek to the end, write, unlock: 208 of 600 appends remained, with no fault. A collective read under the lock returned nothing.

**Cause.** `MPI_Win_lock` is lazy. Independent transfers waited for the grant, but seeks, the shared position and the placing of a collective call did not.

**Fix.** One lookup, `file::begin_call`, waits for the grant and returns the file. Every call that uses the file's data, size or shared pointer goes through it.

**Cost.** None beyond the wait that a blocking lock would have had.

**Tests.** `clients/seek_before_grant`, `seek` and `read`.
