// Memory that the engine can map: for MPI_Alloc_mem, MPI_Win_allocate and its shared form.
#pragma once

#include <optional>

#include "base/mapping.hpp"
#include "mpi/core/info.hpp"

namespace tidelock::mpi::memory {

// What "mpi_minimum_memory_alignment" asks for. Throws MPI_ERR_INFO_VALUE.
std::size_t alignment_in(const Info& hints);

// The address of a spare byte, in a random place where no other program will have memory.
std::uint64_t program_mark();

// Whole pages of the arena, which go back to the system with the object. Their offsets are used
// again only after give_back(), so a late access by a process that was stopped can hurt nobody.
class Block {
 public:
  enum class Owner : std::uint8_t { kThisRank, kAllWhoMapIt };

  // Returns the arena offset of `bytes` of new memory. Throws MPI_ERR_NO_MEM.
  static std::uint64_t reserve(std::int64_t bytes, Owner owner);
  // The same for all who map it, and for what the library can do without. Null if room is short.
  static std::optional<std::uint64_t> reserve_spare(std::int64_t bytes);
  // Whether `ulimit -f` leaves so few offsets that they could run out. A machine's ranks agree.
  static bool are_offsets_scarce();
  // Lets this rank reserve these shared bytes again. Nobody may have a Block of them any more.
  static void give_back(std::uint64_t offset, std::int64_t bytes);
  // Leaves all that it has given back to the machine's other ranks.
  static void leave_freed_room();
  // Whether this rank could reserve so much of what it has given back.
  static bool has_freed_room(std::int64_t bytes);
  // Whether this rank could still have so much of its own inside the arena.
  static bool has_own_room(std::size_t bytes);
  // The arena offset of [address, address + bytes), if one of this process's Blocks holds it.
  static std::optional<std::uint64_t> find(const void* address, std::int64_t bytes);

  // Both throw MPI_ERR_NO_MEM. The first gives this rank new memory, which is outside the arena if
  // `ulimit -f` has left no room there. The second maps what some rank has reserved.
  Block(std::int64_t bytes, std::size_t alignment);
  Block(std::uint64_t offset, std::int64_t bytes, Owner owner, std::size_t alignment = 1);
  ~Block();
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;

  std::byte* data() const { return mapping_.data(); }
  std::int64_t size() const { return static_cast<std::int64_t>(mapping_.size()); }
  std::uint64_t offset() const { return offset_.value(); }

  // For whole pages of a block of this rank's. The first gives them back to the system. The second
  // must come before they are used again, and throws MPI_ERR_NO_MEM.
  void drop(std::byte* start, std::size_t bytes) const;
  void restore(const std::byte* start, std::size_t bytes) const;

  // For a block of several ranks. The first makes whole pages fault, and throws MPI_ERR_NO_MEM.
  void forbid(std::int64_t start, std::int64_t bytes) const;
  void show_in_core_file(std::int64_t start, std::int64_t bytes) const;
  // The others may still be using it, so its pages stay when this object goes.
  void leave_to_others() { left_to_others_ = true; }

 private:
  void map(std::int64_t bytes, Owner owner, std::size_t alignment);

  std::optional<std::uint64_t> offset_;
  std::uint64_t counted_ = 0;  // in the mailbox
  bool left_to_others_ = false;
  pid_t process_ = getpid();
  Mapping mapping_;
};

}  // namespace tidelock::mpi::memory
