# flang's smallest reals had datatypes of twice their size

Found by a tester of the clients (a model).

**How it showed.** `MPI_Type_create_f90_real(3, ...)` had 4 bytes where `selected_real_kind(3)` has 2, so calls overran the buffer.

**Cause.** The table was gfortran's, which has no half precision.

**Fix.** A tree built with flang gives two-byte types for its kinds 2 and 3, real and complex. They can be moved, and reducing them is `MPI_ERR_OP`.

**Cost.** None.

**Tests.** `test_selected_kinds_have_the_compilers_sizes`, which shows it in the build with flang.
