# Calls on a section or a component used the wrong cells

Found by testers of the clients (models).

**How it showed.** `type`: a receive into a section with a resized vector wrote cells outside it. Under gfortran, `MPI_Irecv(cells%u, ...)` on an allocatable array seemed to fill `cells%h`, a receive into `u(2:4)` after `u => cells%u` filled others, and `MPI_Send` of a row that `associate` had named sent the cells that follow its first.

**Cause.** `type`: only the extent was checked, not where the data lie. The others are gfortran's.
For a `bind(C)` procedure it makes the descriptor of `cells%u` by changing the program's own array, `cells.data = &cells.data[0].u`. It finds the start of a pointer's section by the element's size in place of its step. And it does not pack an `associate` name for an argument that is passed by address.

**Fix.** `type` gives `MPI_ERR_BUFFER` unless the data lie within the extent. The modules take every buffer by [the compiler's own descriptor](../fortran-descriptors.md), which leaves `cells` alone and shows both faults. Those get `MPI_ERR_BUFFER` and a line that says what to write. Rows work as before.

**Cost.** Under gfortran, `cells(:)%u` and a whole pointer to it were right in calls that finish later, and are now refused with the wrong forms, which they resemble. So is an array expression there, and such a pointer in a blocking call if it was aimed in another scope.
Programs must be compiled again to gain the fix. `mpif.h` passes only addresses, so an `associate` name is still wrong there.

**Tests.** `clients/section_wrong_cells`, `clients/pointer_section`; `components`, `buffer_forms` and `old_modules` in `tests/fortran`.
