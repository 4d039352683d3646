# Post and start hung after a failed fence

**Found by** a tester of answers (a model).

**How it showed.** Live ranks hung in `MPI_Win_start` and `MPI_Win_wait`.

**Cause.** Their signals used the collective channel, which a failed fence closes for good.

**Fix.** They have a channel of their own.

**Cost.** None.

**Tests.** `cases/answers/post_after_fence`.
