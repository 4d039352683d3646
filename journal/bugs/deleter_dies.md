# A scratch file stayed if the rank that was to delete it died in the close

Found by a tester of the clients (a model).

**How it showed.** The file had `MPI_MODE_DELETE_ON_CLOSE`, and the survivors' close returned with it still there.

**Cause.** The deleter was chosen once, and nobody looked at the agreement that followed.

**Fix.** The deletion is repeated for as long as that agreement finds a new lowest survivor. It spares another file that has taken the name, as before.

**Cost.** None without a death.

**Test.** `files/deleter_dies`, in which two deleters die in a row, with and without a window's lock.

The tester also saw a `.pointer-*` file stay in one of 348 runs with timed kills. That [is open](left_pointer.md).
