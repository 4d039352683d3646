// Memory that the engine can map: from MPI_Alloc_mem, MPI_Win_allocate and its shared form.
#pragma once

#include <optional>

#include "base/mapping.hpp"

namespace tidelock::mpi::rma {

// Whole pages of the arena, which go back to the system with the object. Their offsets are never
// used again, so a late access by a process that was stopped can hurt nobody.
class Block {
 public:
  enum class Owner : std::uint8_t { kThisRank, kAllWhoMapIt };

  // Returns the arena offset of `bytes` of new memory. Throws MPI_ERR_NO_MEM.
  static std::uint64_t reserve(std::int64_t bytes, Owner owner);
  // The arena offset of [address, address + bytes), if one of this process's Blocks holds it.
  static std::optional<std::uint64_t> find(const void* address, std::int64_t bytes);

  // Throws MPI_ERR_NO_MEM.
  Block(std::uint64_t offset, std::int64_t bytes, Owner owner);
  ~Block();
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;

  std::byte* data() const { return mapping_.data(); }

 private:
  std::uint64_t offset_;
  pid_t process_ = getpid();
  Mapping mapping_;
};

}  // namespace tidelock::mpi::rma
