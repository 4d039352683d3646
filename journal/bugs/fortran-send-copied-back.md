# A blocking Fortran send wrote its section back

Found by a tester of the clients (a model).

**How it showed.** That undid another rank's saved put to the section, and crashed on a row of a constant table.

**Cause.** Buffers had no intent, so the compiler copied a strided section in and out again.

**Fix.** Buffers that are only read are `intent(in)`. The buffers of calls that finish later are also `target`, without which gfortran assumed that no later call changes them. `MPI_F_sync_reg`, which another tester found to undo accumulates in the same way, is `intent(in)` and `target` too ([a descriptor was not enough](fortran-sync-component.md)). Programs must be compiled again to gain either.

A second tester (a model) showed that a blocking receive or broadcast did the same. The modules now take [descriptors](../fortran-descriptors.md) there, and store only what the call received. `mpif.h` has an interface for `MPI_F_sync_reg`.

**What is left.** gfortran copies a component, `cells%u`, in and out whatever the interface, unless that is `bind(C)` or `class(*)`, which give [wrong cells](fortran-section-wrong-cells.md). The library sees only the copy, so it could refuse only every blocking receive into a component, window memory or not. [`mpif.h`](fortran-old-style.md) still stores any section back after its other calls.

The store that undoes the put is in the caller's code, after the library has returned. With MPICH 5.0.2 and `mpif.h`, the same scene loses the put to the component, and keeps one to its neighbour.

**Cost.** A blocking receive into a strided section makes and frees a datatype. A collective compares the section with a copy.

**Tests.** `clients/send_copied_back`, `window` and `constant`; `clients/section_put_undone`, where `component` is **open** and expected to fail. It forces its race: the peer adds between the two halves of one `MPI_Sendrecv`.
