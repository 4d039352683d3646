# The check at build time missed wrong kinds for pair and sized datatypes

Found by a tester (a model).

**How it showed.** Under `-fdefault-real-8`, `MPI_2REAL` with `MPI_MAXLOC` gave 99 for 100, and a sum of `double precision` as `MPI_REAL8` gave 3276800 for 100. Neither got a word.

**Cause.** The check knew four datatypes, and did not count `MPI_MINLOC` and `MPI_MAXLOC` as computing.

**Fix.** It knows the sized, pair and C datatypes, and both operations. A pair counts as two elements, so a count that makes up for the size is not refused.

**Tests.** `fortran/check_kinds`; `sized_kinds` in `tests/fortran/checked/imports.F90`.
