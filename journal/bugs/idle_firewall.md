# A firewall forgot the lifelines

**Found by** a tester of grey failures (a model).

**How it showed.** Behind a firewall that drops idle connections, a crash took 31 s to be final.

**Cause.** A lifeline carries nothing, so its close was dropped.

**Fix.** TCP keepalives every 3 s, from the lower machine of each pair on the lifeline that it dialled. A probe that fails proves nothing, and the lifeline is dialled again.
A tester of the core (a model) found that this took 127 probes, or six minutes, after a firewall had lost its table. Now two probes, 1 s apart, end it. The unprobed lifeline outlasts a cut.

Probing every lifeline from both ends, every 2 s, took 11.6 packets a second from each machine, and broke the limit in `test_heartbeats`. Probing from the dialler alone, every 3 s, took 5.8, which was still too many.

**Cost.** About 3 small packets a second from each machine.

**Tests.** `cases/grey/idle_firewall` and `firewall_restart`.
