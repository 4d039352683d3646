# A cut passed for the end of the hosts that had joined

**Found by** a tester (a model).

**How it showed.** With only such hosts left, a cut of 14 s made the command say that every machine had crashed. The run went on.

**Cause.** Any failure of its connection counted as the host's end.

**Fix.** It calls again, until the port is closed or the job has removed that machine.

**Cost, and what is left.** If all of them lose power, it waits until Ctrl-C, as it does for its own hosts.

**Tests.** `signals/joined_cut`.
