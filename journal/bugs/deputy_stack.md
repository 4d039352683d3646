# The deputy overflowed its stack

**Found by** a tester (a model), in a Fortran model with 4 MiB of `threadprivate` arrays.

**Cause.** The C library takes thread-local data out of a new thread's stack. If they are about as large as the default stack, a few KiB are left.

**Fix.** The thread gets the default size plus the thread-local segments of all loaded modules. The library starts no other thread.

**Test.** `clients/deputy_stack`.
