# Answers to gets queued without bound

**Found by** a tester of epochs (a model).

**How it showed.** A reclaim took 7 s, a death left ranges in doubt, and engines grew by 400 MB. Gets never ended while connections were reset every 3 s, and a count of reports waited for as long as others read.

**Cause.** Credit is 2 MiB for each epoch, and nothing bounded a link. Reports alone waited for a link to clear, which it never did.

**Fix.** On a link that is backed up, each get or report sends a share of at least 32 KiB, and waits until the share before is acknowledged. The epoch's later records are parked.

**Other ways.** Holding all of a link's input deadlocks two machines that read from each other, since only what was acted on is acknowledged. Credit at the origin's engine cannot tell a parked get from a dropped one. Serving waiters in order lets the first starve the rest.

**Cost.** A link carries about 2 MiB of answers in a round trip, plus two shares for each reader.

**Tests.** `epochs/behind_reads`, `epochs/reset_reads`, `epochs/count_starves`, `ServerTest.GetsWait*`.
