# A window of a script's own class kept Python from flushing its files

Found by a tester of the clients (a model), with mpi4py 4.

**How it showed.** A script ended with such a window and a file that it had not closed. The file was empty, and the status was 0.

**Cause.** The library [keeps the window's object](../python-owners.md), or all that it refers to. That includes its class, whose functions refer to the script's globals. So Python never ended those.

**Fix.** For a subclass the library keeps only the memory, which is the last thing that the object refers to.

**What failed.** A window's memory can be of a class of the script's too, and the file is then lost as well. I searched at exit for the modules that the kept objects lead to, so that Python would clear them. But mpi4py hides a buffer's owner from the collector, so the search finds nothing.
For the same reason a script that still has such a window forms a cycle that Python cannot end, whatever the MPI. That last is by reading, and was not run on another MPI.

A window that a thread other than the main one makes is still kept whole, since only the main thread runs pending calls.

Three other forms still lose such a file: memory of a script's class, a window that another thread made, and over 32 windows with no Python code between them. `python/python_own_memory` shows the first, and is expected to fail.
Memory that only an attribute of the subclass keeps, behind `MPI.buffer.fromaddress`, now ends with the script's last reference to the window.

**A regression.** A later tester (a model) found that a reduction of the script's could run inside `Create`. The pending call then ran before mpi4py had stored the memory, and kept nothing. A peer's put landed in another array.
The library now narrows its hold to the memory as the last step of the call. I first moved the search for the object there too, but the tester showed that a `gc.freeze` during the call then hid it. The case's form `freeze` has that. `python/python_reduce_in_create` failed 3 of 3 before that with mpi4py 4, and passes either way with version 3.

**Cost.** None.

**Test.** `python/python_unclosed_file`. It failed with mpi4py 4. With version 3 it passes either way.

**Since then,** [the other forms are fixed](../exit-records.md#pythons-files).
