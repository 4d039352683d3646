# A host whose UDP was blocked hung the job

**Found by** a tester of grey failures (a model).

**How it showed.** In 1 run of 14 the host was never expelled, and never heard news or the job's end.

**Cause.** Round trips on streams kept it live, but news and votes travel only in datagrams.

**Fix.** Streams vouch for a machine only while its gossiped stamp is younger than `--expel-after`, or 10 s if that is longer. A flat 10 s was a regression: an outage of UDP alone on all hosts gave 18 errors in 14 s.

**Cost.** A host whose UDP is blocked is expelled after about twice `--expel-after`, and hears no news meanwhile.

**Tests.** `cases/grey/udp_blocked` and `udp_outage`.
