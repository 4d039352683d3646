# A slow first connection failed calls between live machines

**Found on** 1,000 real machines, in 3 jobs of 10. Staged by dropping SYNs for 10 s.

**Cause.** A path that had never opened got the 8 s of one that had broken.

**Fix.** It gets `--expel-after` less 2 s, if that is longer. No lock is held across such a path.
Counting from the first round trip, and not the first handshake, let a cut just after a handshake pass 10 s (`cut-pair`, seed 647).

**Cost.** Between two machines that can never connect, a call fails after 28 s by default, and the expulsion comes 20 s later than before. Nothing tells a slow path from a dead one sooner.

**Tests.** `cases/grey/first_dial`; `test_a_first_connection_gets_as_long_as_a_silent_machine`.
