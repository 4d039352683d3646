# An `exec` went unnoticed if the stack did not move

**Found by** reading, as what [the first fix](exec_zeroes.md) had left.

**How it showed.** With address randomization off, a holder started its own program again. Its lock stayed until that ended, 7 s later.

**Cause.** The engine read a rank's spare page only after its stack had moved.

**Fix.** An `exec` marks the rank's [life sign](told-by-kernel.md) as a death does. The engine reads the page after that, and the watch of the stack is deleted.

The first test passed without the fix. `MPI_Init` removes variables, so the new stack was shorter.

**Cost.** None; the engine reads `/proc` less.

**Test.** `epochs/exec_in_place`.
