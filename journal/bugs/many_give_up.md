# The wait for ranks that gave up grew with their number

**Found by** a tester (a model).

**How it showed.** A shrink took 16 s without 39 ranks, and `MPI_Win_wait` 17 s without 8.

**Cause.** A call did without one rank at each look, 0.4 s apart. The window's wait began its 2 s of patience anew for each peer.

**Fix.** A look that finds another such rank is followed by the next at once. A window's waits share one probe, which asks all peers together. Both now take 3.0 s.

**Cost.** None.

**Tests.** `messages/many_give_up`.
