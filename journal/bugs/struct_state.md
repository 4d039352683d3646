# An array of structs took eight times its size, and its restore stalled a machine

**Found by** a tester of the State calls and a tester of limits (models).

**How it showed.** In three ways:

- An offer of 3 million particles aborted its rank for lack of memory.
- Restoring 96 MB of padded structs took 4 s, against 0.03 to 0.13 s in one block.
- Restoring one `float` of each cell from another machine took 20 s. The machine was found unreachable, and other teams' saves waited for over 10 s.

**Cause.** The rank listed each run of each element for its engine, which copied the list. That is [type_blowup](type_blowup.md) again. The engine then wrote each block as a piece of a system call, at half a microsecond each, and took up to 512 compressed pieces at once.

**Fix.** The table has repeats, as a datatype's layout does. The rank stores short blocks itself, by the delegation that windows use. A transfer into scattered arrays is charged for whole pieces, however well they compress. [Scattered arrays](../scattered-arrays.md) has the options.

**Cost.** A rank that blocks `SIGSEGV`, or has replaced its handler after `MPI_Init`, takes no delegations, and its restore is as slow as before.

**Tests.** `state/struct_state`, `state/strided_restore`, and `tests/state/shapes.cpp`, which compares random nested types with `MPI_Pack` and `MPI_Unpack`.
