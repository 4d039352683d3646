// How messages pass between two ranks of one machine. The engine looks only to see when an
// ended rank's send pool may go.
#pragma once

#include <array>
#include <atomic>

#include "wire/queue.hpp"

namespace tidelock::wire {

// One message. Its reader polls the very line that a short one arrives in.
struct alignas(kCacheLine) Cell {
  static constexpr std::size_t kLongest = kCacheLine - 8;

  std::atomic<std::uint32_t> number;  // of the message, from 1; written last
  std::uint32_t bytes;
  union {
    std::byte body[kLongest];
    std::uint32_t place;  // of a longer body, in its sender's send pool
  };
};

// A ring of cells in a receiver's mailbox, which one sender has claimed.
struct LocalRing {
  static constexpr std::uint32_t kCells = 128;
  static constexpr Rank kVacated = ~Rank{0};  // its sender has ended, so another may claim it

  // Processors fetch lines in pairs.
  alignas(2 * kCacheLine) std::atomic<Rank> sender;  // plus 1
  std::atomic<std::uint64_t> detours;  // its messages that have come through the engine instead
  alignas(2 * kCacheLine) std::atomic<std::uint32_t> taken;
  alignas(2 * kCacheLine) std::array<Cell, kCells> cells;
};

// The longer bodies of one sender, for all its receivers.
struct SendPool {
  static constexpr std::size_t kBlockBytes = 16 * 1024 + 128;
  static constexpr std::size_t kBlocks = 128;

  alignas(2 * kCacheLine) std::byte bytes[kBlocks * kBlockBytes];
};

}  // namespace tidelock::wire
