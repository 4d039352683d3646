# A Fortran function that waits in a finalizer was refused

Found by a tester (a model).

**How it showed.** `mpifort` refused a right program, since 22f003eb.

**Cause.** The compiler's dump shows no call of a finalizer.

**Fix.** A procedure may complete its operations if a local variable, or a component of one, is polymorphic or has a finalizer.

**Cost.** A wrong call of such a procedure may pass the check.

**Tests.** `fortran/final_waits`.
