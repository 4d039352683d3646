# A conversion silenced the Fortran check

Found by a tester (a model).

**How it showed.** With `real :: spent = 0` in a procedure, a receive into a temporary copy was accepted, and its data lost.

**Cause.** The compiler's conversion function passed for a hidden call that might wait.

**Fix.** Pure functions are passed over, as they cannot call MPI.

**Cost.** None.

**Tests.** `fortran/check_conversion`.
