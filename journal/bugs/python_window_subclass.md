# A subclass of `MPI.Win` that frees in `__del__` was never freed

**Found by** a tester (a model). It came with [keeping Python's buffers](../python-owners.md).

**Cause.** The library held the window's object until `MPI_Win_free`, which only that object's end would call.

**Fix.** For a class with `__del__`, the library holds what the object refers to. mpi4py stores the buffer there only after `MPI_Win_create` returns, so a pending call makes the change.

**What remains.** Only the main thread runs pending calls. Such a window that another thread makes stays until its script frees it.

**Test.** `python/python_window_subclass`, which shows the bug only with mpi4py 4. Version 3 makes a plain `Win`. `kept.py` checks that such a window's buffer lives on.
