# The check for short integers refused `MPI_BUFFER_DETACH`

**Found by** a tester (a model), who tried to break [that check](short_step.md) before it was released.

**Cause and fix.** With `mpif.h`, that call's first argument is a choice buffer which nothing writes. The check took it for an address, and refused a plain `INTEGER`. It now leaves it out.

**Test.** `fortran/detach_refused`.
