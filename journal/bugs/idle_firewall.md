# A firewall forgot the lifelines

**Found by** a tester of grey failures (a model).

**How it showed.** Behind a firewall that drops idle connections, a crash took 31 s to be final.

**Cause.** A lifeline carries nothing, so its close was dropped.

**Fix.** TCP keepalives every 2 s. A probe that fails proves nothing, and the lifeline is dialled again.

**Cost.** About 8 small packets a second from each machine.

**Tests.** `cases/grey/idle_firewall`.
