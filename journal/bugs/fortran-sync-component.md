# `MPI_F_sync_reg` on a component undid saved writes

Found by a tester (a model), after [the first fix](fortran-send-copied-back.md).

**How it showed.** With `MPI_F_sync_reg(cells(:)%u)` on window memory, 13,700 to 18,500 of a peer's 20,000 flushed additions remained. The first fix also stopped `z%im`, and a `type(*)` scalar or assumed-size dummy, from compiling.

**Cause.** We guessed that a descriptor means no copy. Without `bind(C)`, gfortran 12 still packs a component into a temporary, and copies it back.

The second fix was `intent(in)` by address. Another tester (a model) showed that it synced only the copy, so that a completed put read as stale at `-O2`, and that `-Ofast` put the copy on the stack.

**Fix.** The dummy is `class(*), dimension(..)`, for which gfortran passes the array itself. It is `intent(in)`, so that nothing is copied back, and `target`, so that the compiler still assumes that the call changes the buffer.

**Other ways.** `bind(C)` makes no copy, but brings [gfortran's fault with components](fortran-section-wrong-cells.md) to this call.

**Cost.** A `type(*)` argument no longer compiles. A component of derived type is still copied in, and so is any section with `mpif.h`; such memory must be `asynchronous`.

**Tests.** `clients/sync_component`, `sync_component_stale` and `sync_component_stack`; `clients/section_put_undone`, `sync` and `header`.
