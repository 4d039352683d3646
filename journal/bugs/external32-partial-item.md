# external32 dropped a partial item, and padded pairs

Found by testers of the guide and the clients (models).

**How it showed.** A read that met the end of the file inside a derived item gave none of its values. `MPI_DOUBLE_INT` took 12 bytes as a filetype, but 16 in any type made from it.

**Cause.** The conversion rounded down to whole items. A filetype kept its layout in memory whenever its packed size did not change.

**Fix.** Whole basic values are delivered and counted. One mapping of offsets lays out every type without byte displacements, for pairs as for longs.

**Cost.** A file written through such a filetype of pairs has another layout now, the standard's.

**Tests.** `guide/short_record`; `pairs_in_external32_lie_side_by_side` in `tests/files/overwrites.cpp`.
