# Python's windows and sends served freed memory

**Found by** a tester (a model).

**How it showed.** After an exception or `sys.exit` at one rank, the others' gets and receives succeeded with zeros and pointers.

**Cause.** mpi4py frees a buffer with the last reference to its `Win` or `Request`, and does not tell MPI.

**Fix.** The library [keeps a reference](../python-owners.md) to that object for as long as it may use the buffer. That also covers receives, and scripts that catch the exception.

**Cost.** Each Python request that is not done at once takes the interpreter's lock and a search of the youngest objects.

**Tests.** `python/python_freed_window`, `python/python_freed_send`, `test_dropped_objects_keep_their_buffers_while_mpi_uses_them`.
