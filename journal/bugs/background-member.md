# A member whose script did not wait for the model was done

Found by a tester (a model).

**How it showed.** With `sh -c 'model &'`, the model failed in `MPI_Init`, and the status was 0.

**Cause.** Only ranks of the first world were told where to report that they came late.

**Fix.** Each attempt has such a socket, and fails if it was called.

**Cost.** A descriptor for each attempt.

**Tests.** `ensemble/background_member`.
