// Which pages a program has touched and on which NUMA nodes they lie, so that a move keeps both.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace tidelock::mpi::memory {

// Pages move this many bytes at a time, which bounds the memory that is held twice.
inline constexpr std::uint64_t kMoveBytes = 4 << 20;

// Of whole pages, kMoveBytes at most. It uses no heap.
class Placement {
 public:
  Placement(std::byte* start, std::size_t bytes);

  bool was_touched(std::size_t page) const { return (resident_[page] & 1) != 0; }
  // Takes the pages that are now at those addresses to the nodes of the earlier ones.
  void restore();

 private:
  static constexpr std::size_t kMostPages = kMoveBytes / 4096;
  using Nodes = std::array<int, kMostPages>;  // negative where there is no page

  void find(Nodes& nodes);

  std::size_t count_;
  std::array<void*, kMostPages> pages_;
  std::array<unsigned char, kMostPages> resident_{};
  Nodes nodes_;
};

}  // namespace tidelock::mpi::memory
