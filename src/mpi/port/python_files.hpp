// The files that a Python script has not closed.
#pragma once

namespace tidelock::mpi::port::python {

// For an end that skips the interpreter's own.
void flush_files();
// For a script that goes on: its standard streams, and whatever writes to a regular file.
void flush_known_files();
// Python closes them as it frees the script's globals. But an object that the library keeps may be
// of one of the script's classes, and then it keeps those globals too.
void close_files_at_exit();

}  // namespace tidelock::mpi::port::python
