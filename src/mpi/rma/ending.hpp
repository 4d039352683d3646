// What a call that others wait for does if it runs out of memory.
#pragma once

#include <cstdio>
#include <cstdlib>

#include "mpi/port/port.hpp"

namespace tidelock::mpi::rma {

// An unlock, a fence, a start or a completion can be neither undone nor repeated. The others would
// wait for this rank for ever, but can survive its death.
[[noreturn]] inline void die_for_memory() {
  std::fprintf(stderr,
               "Tidelock: rank %u has no memory for a call that synchronizes a window, and ends\n",
               port::my_rank());
  std::abort();
}

}  // namespace tidelock::mpi::rma
