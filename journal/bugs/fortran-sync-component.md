# `MPI_F_sync_reg` on a component undid saved writes

Found by a tester (a model), after [the first fix](fortran-send-copied-back.md).

**How it showed.** With `MPI_F_sync_reg(cells(:)%u)` on window memory, 13,700 to 18,500 of a peer's 20,000 flushed additions remained. The first fix also stopped `z%im`, and a `type(*)` scalar or assumed-size dummy, from compiling.

**Cause.** We guessed that a descriptor means no copy. Without `bind(C)`, gfortran 12 still packs a component into a temporary, and copies it back.

**Fix.** The released interface again, with `intent(in)`, so that nothing is copied back, and `target`, so that the compiler still assumes that the call changes the buffer.

**Other ways.** `bind(C)` makes no copy, but brings [gfortran's fault with components](fortran-section-wrong-cells.md) to this call.

**Cost.** A strided section is copied in, as in the release. `mpif.h` has no interface, and still copies back.

**Tests.** `clients/sync_component`, `clients/section_put_undone-sync`.
