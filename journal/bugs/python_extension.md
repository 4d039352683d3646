# Keeping Python's buffers hindered compiled code and the collector

**Found by** a tester (a model), who tried to break [that fix](../python-owners.md). All were its regressions.

| How it showed | Cause | Fix | Test, in `python/` |
|---|---|---|---|
| A solver's thread deadlocked in `MPI_Irecv`, or ran 20 times slower | The search for a buffer's owner took the GIL before it knew who called | The entry notes its return address. Only a call from mpi4py's module, or from a profiler in front of the library, searches | `python_extension` with `mutex` and `busy` |
| 200 gets from compiled code took 15 s | Each searched the whole heap in vain | The same | `python_extension gets` |
| With a raised threshold, cycles were never collected | `gc.freeze` reset the collector's count | It is used only while the collector is off | `python_gc_threshold` |
| After that fix, a threshold of 0 made requests 400 times slower | That turns the collector off too | It counts as off | `python_threshold_zero` |

The tester also found that persistent requests which a script drops without `Free` keep their buffers. A weak reference between starts cured that, and was undone: a handle from `py2f` can start such a request again, and `kept.py` showed it. The standard asks for `Free`, so that is an upgrade step.

**What remains.** Behind a preloaded profiler, compiled code's calls still take the GIL.

**Cost.** One store to a thread's variable in each call on a request or window. With a high threshold, a search is as long as the young generation.
