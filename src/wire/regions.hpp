// How a rank tells its engine, without waiting for it, what is attached to a dynamic window.
#pragma once

#include <array>
#include <atomic>

#include "wire/queue.hpp"

namespace tidelock::wire {

struct RegionLog {
  struct Change {
    std::int64_t address;
    std::int64_t size;  // negative to detach
  };
  static constexpr std::size_t kChanges = 4000;

  alignas(kCacheLine) std::atomic<std::uint64_t> written;
  // So many changes include the last region that may be shared. Its survey cannot be put off.
  std::atomic<std::uint64_t> urgent;
  alignas(kCacheLine) std::atomic<std::uint64_t> read;
  // Odd from before the engine reads the log until it has finished with the memory. The rank writes
  // a detach and then reads this, so either the engine sees that, or the rank waits for it.
  std::atomic<std::uint64_t> visits;
  // After so many changes, the attached bytes that may be on a disk lay between these addresses.
  alignas(kCacheLine) std::atomic<std::uint64_t> surveyed;
  std::atomic<std::int64_t> disk_begin;
  std::atomic<std::int64_t> disk_end;
  alignas(kCacheLine) std::array<Change, kChanges> changes;  // a ring
};

}  // namespace tidelock::wire
