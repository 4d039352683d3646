# A reduction of Python objects hung if its operation raised

Found by a tester (a model).

**How it showed.** One rank gave `None` to `allreduce`. Only some ranks caught the `TypeError`, and the job hung. It came with 09edd973.

**Cause.** By default mpi4py reduces along a tree, and tells MPI nothing of the exception. With mpi4py 4.1.2 on MPICH 5.0.2, the script hangs too.

**Fix.** `MPI_Init` wraps mpi4py's `reduce`, `allreduce`, `scan` and `exscan`. The operation's exception becomes a value, which every later step passes on, and a rank that gets it as its result raises it. So the tree always runs to its end.

| Other way | Why not |
|---|---|
| `MPI4PY_RC_FAST_REDUCE=0`, as before | It gathers all objects, which [broke large reductions](python_large_reduce.md) that had no error in them |
| Notice in the library that a rank has skipped a step | It may make no further call on the hidden communicator, and the others would get an MPI error, not the `TypeError` that they catch. For this reason the bug was first thought to have no fix |
| Wrap the methods in the `tidelock` module | An unchanged script does not import it |

**Cost.** A Python call for each reduction and each step. An `allreduce` of an integer between two ranks took 9.3 µs in place of 7.7, in one run. The wrapping has been run with mpi4py 3.1.4 only. It waits for the end of mpi4py's import, and leaves classes alone that lack those methods.

**Tests.** `python/python_reduce_raises`, `test_an_operations_exception_is_raised_where_its_result_was_due`.
