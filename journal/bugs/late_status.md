# The commands gave up on a host behind a full link

**Found by** testers (models) of [the fix for full links](full_link.md).

**How it showed.** `tidelock status --host` and `mpiexec --join` got no answer from a host behind a full link of 1 Mbit/s with a queue of 2 s.

**Cause.** They allowed 2 to 8 s for three round trips. The host also hung up on a newcomer after 10 s, while the ballot on it was still crossing the queue.

**Fix.** Until somebody has answered, the limit does not run while a call is connecting, has unacknowledged bytes or has been greeted. A stopped engine's kernel acknowledges at once, so a suspended job is still reported after 2 s.
A newcomer may stay for 30 s.

**A wrong guess.** We first allowed five round trips, as the kernel had measured them. But such a queue drains and fills again, so the measurement is often near zero. On the full link, 1 of 4 hosts joined.

**Cost.** If every machine that is asked drops the packets, the error comes after 8 s in place of 2.

**Tests.** `links/late_status` and `links/late_join` have a steady delay. On the full link, by hand, the status came in 60 of 60 tries and 12 of 12 hosts joined. Before, it was 2 of 20 and 0 of 4.
The longer stay was tried only there. Without it, 7 of 8 joined.
