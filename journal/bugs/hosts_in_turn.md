# Hosts that got SIGTERM in turn disagreed on the status

**Found by** a tester (a model). Three hosts with `--self` got the signal 1 s apart. Their teams saved and left, until all waited for slots. Some hosts then exited with 75 and others with 143, although all saves were on disk.

**Cause.** With no rank left, the job ends as soon as the stop is decided. An engine tells its agent of a stop at its next tick, up to 20 ms later, and could end first. That host's `mpiexec` then knew only of its own signal.

**Fix.** An engine gives its supervisor one more tick before it ends.

**That fell short.** On busy cores, all three hosts still gave 143 in 6 of 21 runs. The last host's signal closes the last slots, which ends the job, and the stop was decided only at the next tick. A machine now tells of its signal before it closes its slots, and decides as soon as it knows of all.

**Cost.** None.

**Test.** `cases/lab/hosts_in_turn`. It is a race, which showed in most runs.
