# tidelock stop lost a job that ran on joined hosts

**Found by** a tester (a model).

**How it showed.** On the host of `mpiexec`, the tool got "Connection refused" once the first hosts had gone.

**Cause.** The job's note there listed only the hosts that `mpiexec` had started.

**Fix.** `mpiexec` writes it again for each host that it learns of. So does `tidelock add`, once `mpiexec` has gone.

**Cost, and what is left.** A host that comes by `--join` after `mpiexec` has gone is in no note there. `--host` reaches it.

**Tests.** `signals/joined_stop` and `launch/added_alone`.
