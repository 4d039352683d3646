# A 4-byte step overwrote its neighbour

Found by a tester (a model), who followed the recipe for MITgcm.

**How it showed.** With `mpif.h`, `MPIX_State_restore` wrote 8 bytes to a plain `INTEGER`, and so over the number of steps. The model printed 0 for 20, and ended with 0. `mpifort` said nothing.

**Cause.** The recipe said to offer `iloop`, which has 4 bytes. The check looked only for integers that are too wide, under `-fdefault-integer-8`.

**Fix.** The recipe names the kind. The check's table, which comes from the API's description, now has every argument that is an address, an offset or a long count, in all of MPI. A constant, a plain scalar or arithmetic of a shorter kind is refused there.
An array, a dummy and the like only get a warning, since old programs keep an address in two integers. An `extra_state` is left alone, since MPI only hands it back.
The test showed that the dump marks no variable as part of an equivalence, though the rule for reals relied on that. Both rules now read its lists of equivalences.

**Cost.** A file that has such a call but no buffer is now parsed twice. A program that passed a plain `0` as an offset, and worked because zeros happened to follow it, no longer compiles.

**Tests.** `fortran/short_step`, and `short_integers` in `tests/fortran/checked/header.F90`.
