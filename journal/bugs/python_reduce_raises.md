# A reduction of Python objects hung if its operation raised

Found by a tester (a model).

**How it showed.** One rank gave `None` to `allreduce`. Only some ranks caught the `TypeError`, and the job hung. It came with 09edd973.

**Cause.** By default mpi4py reduces along a tree, and tells MPI nothing of the exception. With mpi4py 4.1.2 on MPICH 5.0.2, the script hangs too.

**Fix.** `MPI_Init` wraps mpi4py's `reduce`, `allreduce`, `scan` and `exscan`. The operation's exception becomes a value, which every later step passes on, and a rank that gets it as its result raises it. So the tree always runs to its end.

A tester (a model) found two faults in the first form of this fix:

- Even the rank where the operation raised got a pickled copy, or nothing if no result was due there. A local class arrived as `Exception`, and a message that `__init__` formats was formatted twice. Now that rank keeps its exception and raises it at the end, as it would get it from mpi4py alone.
- With `marshal` or JSON in place of pickle, the value could not be sent, and the hang remained. Now it then goes as a string, which names the built-in base classes. A pickle inside a string would serve every serializer, but a script's data could then pose as one and be unpickled. If not even a string can be sent, the exception leaves the tree at once, and others can hang as before.

| Other way | Why not |
|---|---|
| `MPI4PY_RC_FAST_REDUCE=0`, as before | It gathers all objects, which [broke large reductions](python_large_reduce.md) that had no error in them |
| Notice in the library that a rank has skipped a step | It may make no further call on the hidden communicator, and the others would get an MPI error, not the `TypeError` that they catch. For this reason the bug was first thought to have no fix |
| Wrap the methods in the `tidelock` module | An unchanged script does not import it |

**Cost.** A Python call for each reduction and each step. An `allreduce` of an integer between two ranks took 9.3 µs in place of 7.7, in one run. That was its first form. The wrapping has been run with mpi4py 3.1.4 and 4. It waits for the end of mpi4py's import, and leaves classes alone that lack those methods.

**Tests.** `python/python_reduce_raises`, `test_an_operations_exception_is_raised_where_its_result_was_due`.
