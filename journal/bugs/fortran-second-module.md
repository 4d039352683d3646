# A second loaded Fortran object had its own `MPI_IN_PLACE`

Found by testers of the clients and restores (models).

**How it showed.** With `RTLD_LOCAL`, as Python loads modules, the second object's in-place sum was 0, and `MPI_STATUSES_IGNORE` was written to. `MPI_BOTTOM` crashed there, and `MPI_UNWEIGHTED` made a weighted graph.

**Cause.** The markers were common blocks. The linker gave each object its own, and the library bound to the first.

**Fix.** In the modules they are `bind(C)` variables, which only the library defines. `mpif.h` can have only common blocks, so the library's now count as initialized data, and GNU `ld` then refers to them in place of making new ones. Objects must be built again to gain this; those built earlier run as before.

**Cost.** Three more comparisons for each buffer, and two for each status.

**Tests.** `clients/second_module`, `clients/second_bottom`, `restores/second_statuses`; `test_every_loaded_object_knows_in_place_and_bottom`, for all three bindings.
