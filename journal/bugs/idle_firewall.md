# A firewall forgot the lifelines

**Found by** a tester of grey failures (a model).

**How it showed.** Behind a firewall that drops idle connections, a crash took 31 s to be final.

**Cause.** A lifeline carries nothing, so its close was dropped.

**Fix.** TCP keepalives every 3 s, from the lower machine of each pair on the lifeline that it dialled. A probe that fails proves nothing, and the lifeline is dialled again.
A tester of the core (a model) found that this took 127 probes, or six minutes, after a firewall had lost its table. Now two probes, 1 s apart, end it.

That left the pair's other lifeline to outlast a cut, but it was not probed, so a firewall had long forgotten it. A tester of membership (a model) showed that a crash in a cut of 6 s then passed for silence, and the survivor of two failed.
The higher machine now probes its lifeline after 15 idle seconds, and gives up only after six minutes. A firewall that forgets within 15 s plus the length of the cut still hides such a crash.
No rate of probes helps once the cut alone outlasts the firewall's memory, as in `crash_behind_cut quick`. Every process of the crashed machine has gone, so only its kernel could speak, by refusing a new connection.
A firewall that rejects sends the same packet for a live machine. Taking that for a crash would let both halves of a job go on, so we did not build it.

Probing every lifeline from both ends, every 2 s, took 11.6 packets a second from each machine, and broke the limit in `test_heartbeats`. Probing from the dialler alone, every 3 s, took 5.8, which was still too many.

**Cost.** About 3 small packets a second from each machine (2.9 over 46 s, with 16 machines).

**Tests.** `cases/grey/idle_firewall`, `firewall_restart` and `crash_behind_cut`.

**A bug of that fix.** The probed lifeline now dies in a cut of 5 s, and its redials piled up beside the links' own: 11 extra sockets, where `test_hurried_dials_hold_few_descriptors_and_give_them_back` allows 10.
While the pair's other lifeline stands, there is now one dial at a time. Giving up each dial for the next would never let a slow handshake finish.
