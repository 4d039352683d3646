# A blocking Fortran send wrote its section back

Found by a tester of the clients (a model).

**How it showed.** That undid another rank's saved put to the section, and crashed on a row of a constant table.

**Cause.** Buffers had no intent, so the compiler copied a strided section in and out again.

**Fix.** Buffers that are only read are `intent(in)`. The buffers of calls that finish later are also `target`, without which gfortran assumed that no later call changes them. `MPI_F_sync_reg`, which another tester found to undo accumulates in the same way, is `intent(in)` and `target` too ([a descriptor was not enough](fortran-sync-component.md)). Programs must be compiled again to gain either.

**Other ways.** A section that is received into, or broadcast, is still copied back whole, as is any under `mpif.h`. Passing those by descriptor would refuse datatypes that work today, and bring [gfortran's fault with components](fortran-section-wrong-cells.md) to blocking calls.

**Cost.** None.

**Tests.** `clients/send_copied_back`, `window` and `constant`; `clients/section_put_undone`, where `sync` holds and `null`, a blocking receive, is **open** and expected to fail.
