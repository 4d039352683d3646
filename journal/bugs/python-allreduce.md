# mpi4py's `comm.allreduce` hung the survivors of a death

Found by a tester of the clients (a model).

**How it showed.** Some survivors raised and revoked, and another waited for ever.

**Cause.** mpi4py builds reductions of objects from sends and receives on a hidden duplicate, which the revocation does not reach.

**Fix.** `mpiexec` gives ranks `MPI4PY_RC_FAST_REDUCE=0` unless it is set. mpi4py then uses collectives on the program's own communicator. Tested with mpi4py 3.1.4 only.

**Other ways.** The `tidelock` module could set the option only if it were imported before `MPI`. Revoking every duplicate with its parent would break the recovery of programs that rely on a duplicate's independence.

**Cost.** Reductions of Python objects gather them all, so time and memory grow with the number of ranks. Those of buffers are unchanged.

**Tests.** `clients/python_allreduce`.

The setting has since been [replaced](python_large_reduce.md).
