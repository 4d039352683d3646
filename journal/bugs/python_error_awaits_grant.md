# In Python, a dead target's error waited for another target's lock

**Found by** a tester (a model).

**How it showed.** With independent epochs, `Unlock` of a dead rank raised only once a get from a live rank had its grant. If the holder there waited for the caller, the job hung.

**Cause.** Every error first waited for all fetches, since the exception might free their buffers.

**Fix.** That wait is gone. A fetch [keeps](../python-owners.md) the object in which mpi4py has the call's arguments, until its result has come. That covers other exceptions too.

**Other ways.** The first form looked for the buffer one level too high in that object, and never found it. `test_no_call_uses_the_buffers_of_a_dropped_request` crashed.

**Cost.** A search of the youngest objects in each Python fetch that is not a plain copy within the machine. Results are now sure only after the flush, unlock or wait, as MPI says.

**Tests.** `python/python_error_awaits_grant`, `test_dropped_objects_keep_their_buffers_while_mpi_uses_them`.
