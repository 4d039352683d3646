# A reduction of Python objects hangs if its operation raises

Found by a tester (a model).

**How it showed.** One rank gave `None` to `allreduce`. Only some ranks caught the `TypeError`, and the job hung. It came with 09edd973.

**Cause.** By default mpi4py reduces along a tree, and tells MPI nothing of the exception.

**Fix.** None. `MPI4PY_RC_FAST_REDUCE=0` avoids it, but as a default that [broke large reductions](python_large_reduce.md) that had no error in them.

No runtime can mend it. The ranks that caught the exception skip a send or a broadcast and begin their next reduction, and the library cannot make the others raise a `TypeError`.
With mpi4py 4.1.2 on MPICH 5.0.2, the script was still waiting after 12 s, and its control passed.

**Cost.** A script that catches such an exception must export that setting.

**Tests.** `python/python_reduce_raises`, which is expected to fail.
