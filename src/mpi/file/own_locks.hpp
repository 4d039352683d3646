// The locks that the program has taken in this process, by lockf or F_SETLK.
#pragma once

#include "mpi/datatype/datatype.hpp"

namespace tidelock::mpi::file {

// Whether one of them is a write lock on all these bytes of the file that `fd` has open.
bool has_own_write_lock(int fd, ByteSpan bytes);

}  // namespace tidelock::mpi::file
