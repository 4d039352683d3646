# A death in a pool of `mpi4py.futures` hung the job

**Found by** a tester (a model).

**How it showed.** The pool's thread ended with `MPIX_ERR_PROC_FAILED`, and the main thread waited for its futures.

**Cause.** The pool handles no error, yet mpi4py has set a handler that returns.

**Fix.** `MPI_Init` adds to `threading.excepthook`. An MPI error that ends a thread in the pool's code fails the rank, after its files are flushed. The workers then see a failure.

**Other ways.** Failing the rank for any thread would end programs whose main thread recovers.

**Cost.** `MPI_Init` imports `threading`. A script that replaces the hook without calling the earlier one must end the rank itself.

**Tests.** `python/python_pool_death`.
