# A host whose UDP was blocked hung the job

**Found by** a tester of grey failures (a model).

**How it showed.** In 1 run of 14 the host was never expelled, and never heard news or the job's end.

**Cause.** Round trips on streams kept it live, but news and votes travel only in datagrams.

**Fix.** Streams vouch for a machine only while its gossiped stamp is under 10 s old.

**Cost.** After a mass silence, survivors have 10 s to find each other by datagram.

**Tests.** `cases/grey/udp_blocked`.
