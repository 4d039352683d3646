# An engine that could not start a thread spun for ever

**Found by** a tester of the system (a model).

**How it showed.** At `ulimit -u`, with a rank stopped inside a local put, the machine fell silent.

**Cause.** To fence the rank, the engine starts a thread on its core, and it retried that without end.

**Fix.** If there is no thread to be had, the worker goes to that core itself, and back.

**What remains,** from reading: the same wait does not end if that core has meanwhile left the engine's cpuset and the rank stays stopped.

**Cost.** None otherwise.

**Tests.** `cases/system/no_thread`.
