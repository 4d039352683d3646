# mpi4py's reductions of objects failed at 2 GiB, and its `pkl5` hung after a death

**Found by** testers (models).

**How it showed.** `comm.reduce` of 33 MiB at each of 64 ranks raised `SystemError`. A survivor stayed in `pkl5`'s `scatter` after a revocation. Under `srun`, a respawned rank reduced by another method than its peers, and hung.

**Cause.** mpi4py sends these objects on a hidden duplicate, which no revocation reached. [A setting of `mpiexec`](python-allreduce.md) made it gather them instead, but `pkl5` ignores that, and `srun`'s tasks lacked it.

**Fix.** The setting is gone. In a Python process, a duplicate whose handle is written into an attribute of its parent is taken for such a one. Its sends and receives end when a collective on the parent would: at a revocation, at a cut, when a member has given up, or 2 s after a member's failure. mpi4py never repeats a failed duplication, so it then gets a broken communicator.

**Other ways.** Linking only the revocation would hang scripts that catch the error and go on, and mpi4py 3 cannot revoke at all.

**Cost.** One test of a flag in each transfer. Objects are combined along a tree again, as under any MPI, so a sum of floats can round differently.

**Tests.** `python/python_large_reduce`, `python_srun_respawn`, `python_allreduce`; `test_reductions_of_objects_fail_like_collectives`.
