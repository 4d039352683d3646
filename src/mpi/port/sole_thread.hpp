// Whether a library that has no locks can be called.
#pragma once

namespace tidelock::mpi::port {

// Whether no other thread can run the program's code until this one lets it. The deputy runs none,
// and the workers of OpenMP and OpenBLAS only what they are handed.
bool is_sole_thread();

}  // namespace tidelock::mpi::port
