# Ranges are in doubt after a plain kill, if the job fills the path

It is **open**. The flag errs on the safe side, so nothing is rolled back.

**Found by** a tester (a model).

**How it shows.** A holder flushes and is killed, while its neighbours' puts fill a path of 1 Mbit/s or less to the target. Nothing is cut, yet the saved bytes have `MPIX_RANGE_IN_DOUBT` (`epochs/doubt_in_queue`). The tester saw it in 2 runs of 4 at 2 Mbit/s, and in none of 2 at 10 Mbit/s.

**Cause.** The dead rank's `Confirm` waits behind those puts for longer than the 3.5 s that the target gives it.

**No fix was tried in code.** A longer wait would keep the lock beyond the promised 5 s. The `Confirm` could overtake the puts in a datagram, but the target also needs to know that no more of that rank's records will come.
