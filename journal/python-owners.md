# Keeping Python's buffers alive

mpi4py keeps a buffer in the `Request` or `Win` that has the handle. A script that loses that object frees memory which the library still uses. The fix must work in scripts that never import `tidelock`.

mpi4py passes the address of a field of that object as the place for the new handle. So the library looks for the object in the collector's list, youngest generation first, and takes a reference.
It drops the reference through `Py_AddPendingCall`, which needs no lock, when the request is done or the window is freed.

These were rejected on paper.

| Other way | Why not |
|---|---|
| Withdraw windows and sends from `atexit` | `sys.exit` frees its frames before that, and a neighbour copies without the sender's help |
| Copy each send when it starts | A field that is sent to many ranks is copied for each. It cannot serve a window |
| Wrap mpi4py's methods | Its classes are immutable, and are not finished when it calls `MPI_Init` |
| Give its classes a finalizer | It costs nothing for each call, but writes into Python's private structures, and misses subclasses |
| Compute the object's address from the handle's | A compiled extension's handle lies in no object. The word before the handle serves only to skip the search |

**What it costs.** An `Irecv`, a send to self and the wait took 3.1 µs in place of 2.6, in one run with mpi4py 4.1.2. A dropped receive that is never matched keeps its buffer for good.

**Two faults of the first form.** `test_kept_buffers_hinder_no_script` has both.

- With the collector disabled, the youngest generation holds every new object. With a million, those three calls took 10.7 ms. The library now moves a long list to the oldest generation, by `gc.freeze` and `gc.unfreeze`. That also thaws what the script had frozen.
- Only the main thread runs pending calls, so another thread got `BufferError` when it resized a buffer after its unlock. Calls on requests and windows now drop ended references before they return.

A fetch has no request, so it keeps the object in which mpi4py has the call's arguments. That is known by its class's name and its buffer's address. Only windows that mpi4py has made get that search.

**What it leaves.** The send inside `comm.sendrecv` has no object, and still relies on [the shelters](bugs/python-dropped-buffers.md).
