# A sick host stayed while all its neighbours were full

**Found by** a tester (a model) of `2fbccabf`, which had caused it. Among three hosts, two of which filled a link, a late or lossy third kept its lock for as long as they worked.

**Cause.** A machine with no neighbour to try was given its alibi for nothing.

**Fix** (`14fe1065`). It must have no heavy loss, and a heartbeat's round trip within a lease in the last 10 s. Demanding trials with the full machines was rejected: where every path has a queue, a healthy host would fail them. [Holding back](../full-paths.md#holding-back) drains such queues now and then, which is enough for a heartbeat.

**Cost.** A late host goes 10 s later than one that has a neighbour to try. One that loses only large packets is still not found until a neighbour has room.

**Test.** `cases/links/no_witness`.
