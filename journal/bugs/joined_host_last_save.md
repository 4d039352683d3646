# A stop did not wait for a host that had joined

**Found by** a tester (a model). A team on a host that came by `--join` was killed before its save.

**Cause.** `mpiexec` ended the job once its own agents had saved.

**Fix.** The engines end it, once every machine that has not failed has finished each stage. The same rule ends the wait for a silent machine at its expulsion, where `mpiexec` had waited for the whole grace.

**Cost.** None measured.

**Tests.** `cases/operator/joined_host_last_save`; `test_a_silent_host_holds_a_stop_only_until_it_is_expelled`; `StopTest`.
