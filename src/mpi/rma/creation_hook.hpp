// Tells the layers above of each new window.
#pragma once

namespace tidelock::mpi::rma {

inline void (*on_window_created)() = nullptr;

}  // namespace tidelock::mpi::rma
