# A sick host stayed while all its neighbours were full

**Found by** a tester (a model) of `2fbccabf`, which had caused it. Among three hosts, two of which filled a link, a late or lossy third kept its lock for as long as they worked.

**Cause.** A machine with no neighbour to try was given its alibi for nothing.

**Fix** (`14fe1065`). It must have no heavy loss, and a heartbeat's round trip within a lease in the last 10 s. Demanding trials with the full machines was rejected: where every path has a queue, a healthy host would fail them. [Holding back](../full-paths.md#holding-back) drains such queues now and then, which is enough for a heartbeat.

**Cost.** A late host goes 10 s later than one that has a neighbour to try.

**Open.** A host that loses only large packets is not found until a neighbour has room. Nor are several behind one such uplink, while the host that they write to is full.
Each new connection's handshake is small, gets through, and counts as a sign that the link carries something. Heartbeats or trials with each other give the alibi.
We did not stop counting handshakes. A full queue also drops large packets sooner than small ones, so a healthy link that starves beside others would look the same, and a job with no fault could lose a host.

**Tests.** `cases/links/no_witness`. Its line `large` is expected to fail. `links/bad_uplink.sh BIN large full` shows the uplink by hand.
