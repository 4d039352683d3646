// Whether another mapping could have the same bytes as some of this process's memory.
#pragma once

#include <cstdint>

namespace tidelock::mpi::memory {

// False if in doubt. Before Linux 6.11, only the library's own memory is known to be private.
bool is_private(const void* address, std::int64_t bytes);

}  // namespace tidelock::mpi::memory
