# Lines from before a save were killed in their buffer

Found by two testers (models), one with a Fortran model and one with a Python script.

**How it showed.** A job saved at its time limit, and the next job finished with 0. Of 320 lines, 68 were in any log. A team that started again lost the lines of its finished tasks likewise.

**Cause.** A save or a result says that some work will never be done again, but nothing wrote out what that work had printed. The ranks were then killed. Only C's standard output was written line by line.

**Fix.** Every save, and `MPIX_Queue_done`, first flushes C's streams, Fortran's units and Python's files. To flush at the kill instead would have covered stops, but not crashes.

Each runtime's obvious call was wrong for a process that goes on:

| Runtime | Obvious call | Why not | What is done |
|---|---|---|---|
| C | `fflush(NULL)` | It locks every stream, so it waits for a thread that reads | glibc's list is walked, and only streams with unwritten bytes are flushed |
| gfortran | Its flush of all units | It skips those from `newunit`, and waits for a thread that reads | Each regular file that is open for writing is looked up by `inquire`, and its unit is flushed |
| Python | A look through all objects, as at an abort | Its time grows with the heap, and it would come with each task | The files are remembered, and looked for again only when the open ones have changed |

flang's own flush of all units has neither fault.

A tester (a model) then lost the lines for a pipe that Python had opened after its first save, since only regular files prompted a new look. Pipes now do too (`state/python_unflushed`).

**Cost.** That tester timed a Fortran take and result at 112 µs, against 30 µs before, and at 1,205 µs against 59 µs with 200 open units, in one run on busy cores. Each flush lists the open files, and asks for each one's unit. The units' numbers are not remembered: a file that is opened again can keep its descriptor and change its unit, and to flush a stale number can crash.

**What is left.** Python's `bz2` and `lzma` have no call that writes a part of a stream. No runtime knows a C++ file stream, or the units of a static libgfortran. netCDF's and HDF5's buffers are [a bug of their own](netcdf_records.md). A rank that takes no part in the call flushes [only before a stop or a move](server_move.md).

**Tests.** `lab/series_gap`, `clients/python_stop_loses_lines`, and `state/saved_output` for each language and call.

**Still open.** `state/stream_at_save` has a C++ file stream, and is expected to fail.
