# The guide's Fortran program did not survive a death during its start

Found by a review of the examples (a model).

**How it showed.** A death before `MPI_Comm_split` ended the job, though a spare was there.

**Cause.** The program split before it set a handler. It also gave up at the first `MPIX_ERR_NO_SPARE`, which a spare that has only just called can cause.

**Fix.** It sets the handler first, repeats a shrink and the split until both succeed, and tries the replacement for three seconds.

**Cost.** With no spare left, it gives up 3 s later.

**Test.** `test_a_death_during_the_start_is_made_good`.
