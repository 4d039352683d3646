# A job that lost all its working ranks exited 0

**Found by** a tester of the guide (a model).

**How it showed.** With spares, the one machine that held all the working ranks crashed. The spares got `MPI_COMM_NULL`, finalized, and the job succeeded with no answer.

**Cause.** Any `MPIX_` call marked the loss as noticed: in ranks that later died, and in a spare that only waited.

**Fix.** Only a rank that finalizes counts, and `MPIX_Comm_spare` counts only when the spare is taken. Counting only calls made after the news of a loss was rejected: a death after the last agreement would fail a job that has its answer.

**What remains.** A program in which one group is lost and another finishes must check for that itself.

**Cost.** None.

**Tests.** `cases/guide/lost_group`.
