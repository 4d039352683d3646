# A host lost power behind a cut, and the status was 0

**Found by** a model that read the code.

**How it showed.** A host was cut from `mpiexec`, its rank printed a result and ended, and it lost power just before the job's end. `mpiexec` pointed to a file that did not exist, and exited with 0.

**Cause.** The engines counted a machine as ended when its ranks had. `mpiexec` took silence to mean that the host would write its file.

**Fix.** A machine [holds back its end](../end-on-proof.md) until `mpiexec` has heard of it, or the output is synced to the file.

**Cost, and what is left.** One round trip to `mpiexec` at each other host's end, and 10 s if a cut begins just then. Output that only a dead host's own `/tmp` holds counts as kept.

**Tests.** `output/unheard_power_loss` and its form `tolerant`. `plain` and `control` held before too. `output/unheard_spare` has a spawned rank's output.
