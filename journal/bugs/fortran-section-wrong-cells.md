# Nonblocking calls on a section used the wrong cells

Found by a tester of the clients (a model).

**How it showed.** `type`: a receive into a section with a resized vector wrote cells outside it. `component`: under gfortran, `MPI_Irecv(cells%u, ...)` on an allocatable array seemed to fill `cells%h`.

**Cause.** `type`: only the extent was checked, not where the data lie.
`component`: it was thought that gfortran leaves the component's offset out of the descriptor. Its tree dump shows otherwise. The descriptor is right, but the compiler makes it by changing the program's own array, `cells.data = &cells.data[0].u`. From then on `cells` starts 8 bytes late, in any program that passes it so to any `bind(C)` procedure.

**Fix.** `type` gives `MPI_ERR_BUFFER` unless the data lie within the extent. **`component` is open.** The harm is done in the caller before the library runs. `cells(:)%u` and flang are right. `clients/pointer_section` is open too, where gfortran miscomputes the address of `u(2:4)` after `u => cells%u`, and the descriptor again looks like a row's.

**Other ways.** Each was tried with gfortran 12.2, except the last.

- `target` on the dummy changes nothing.
- Without `bind(C)`, with or without `target`, the compiler passes a packed copy and frees it on return, even for `cells(:)%u`. Its descriptor is that of a plain array that starts at 0.
- A `class(*)` dummy gets the whole array's start and element size, even for `cells(:)%u`.
- Refusing needs a mark, and there is none: the descriptor equals, field for field, that of the row `a(2, :)` of a 2 × 16 array. So every row would be refused, in programs that are already built too, and `cells` would stay damaged.

**Cost.** None.

**Tests.** `clients/section_wrong_cells`: `type` holds, and `component` is expected to fail.
