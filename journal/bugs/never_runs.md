# mpifort refused calls that constants keep from running

Found by a tester of the clients (a model).

**How it showed.** A strided section was refused under `if (on .and. i > 0)` with a false parameter, in a `select case` of a parameter, and in a loop of no trips.

**Cause.** The check knew only `if (.true.)` and `if (.false.)`.

**Fix.** It follows `.and.`, `.or.` and `.not.`, constant selectors and constant bounds, and gives no verdict on a call that they rule out.

**What failed.** I first dropped those calls, as is done under `if (.false.)`. But a call's line is found by counting the calls in the compiler's tree, which keeps some of them. So they stay, with a mark.

**Cost.** Build time only, and not timed.

**Test.** The subroutines `never` and `sometimes` in `tests/fortran/checked/header.F90`.
