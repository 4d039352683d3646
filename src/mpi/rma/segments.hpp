// Lays out and maps the memory of MPI_Win_allocate_shared.
#pragma once

#include "mpi/rma/window.hpp"

namespace tidelock::mpi::rma {

// Collective. Sets the window's segments, block and base.
void share_memory(Window& window, std::size_t alignment);

}  // namespace tidelock::mpi::rma
