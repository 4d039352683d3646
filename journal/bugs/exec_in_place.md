# An `exec` went unnoticed if the stack did not move

**Found by** reading, as what [the first fix](exec_zeroes.md) had left.

**How it showed.** With address randomization off, a holder started its own program again. Its lock stayed until that ended, 7 s later.

**Cause.** The engine read a rank's spare page only after its stack had moved.

**Fix.** An `exec` marks the rank's [life sign](told-by-kernel.md) as a death does. The engine reads the page after that, and the watch of the stack is deleted.

The first test passed without the fix. `MPI_Init` removes variables, so the new stack was shorter.

**A regression,** which a tester (a model) found. A second thread that holds the sign and calls `exec` takes the first one's number before the kernel looks at its mutexes, so nothing is marked. The engine now reads the page whenever the first thread does not hold the sign.

**Cost.** For a rank that another thread initialized, the engine reads that page each second, and may wait while the rank forks.

**Tests.** `epochs/exec_in_place` and `epochs/exec_by_mpi_thread`.
