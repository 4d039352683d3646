// Moves pages between a process's private memory and the arena, keeping their address and contents.
// The pages may hold anything, even the allocator's state, so nothing here writes to the heap.
// Signals must be blocked. Each switch is one system call, so other processes may go on reading.
#pragma once

#include <cstddef>
#include <cstdint>

#include "mpi/memory/address_space.hpp"
#include "mpi/memory/placement.hpp"

namespace tidelock::mpi::memory {

// For a process with one thread. Returns how many bytes moved, counted from the start.
std::size_t move_to_arena(int arena, const Extent& pages);

// These return false if some of the pages are still shared. The first is for a process with one
// thread. The second is safe with more, but leaves a private mapping of the arena's file.
bool move_to_private(int arena, const Extent& pages);
bool move_to_private_atomically(int arena, const Extent& pages);

// Frees the arena's memory at the pages' offset.
void punch(int arena, const Extent& pages);

// Private copies of shared pages, made before a fork, for the child to put in their place.
class Snapshots {
 public:
  bool add(int arena, const Extent& pages);
  bool install();
  void discard();

 private:
  struct Header;  // on a page before each copy, since the heap may be among the shared pages
  Header* first_ = nullptr;
};

}  // namespace tidelock::mpi::memory
