// The layout of a machine's shared memory: one sparse, unnamed file that its engine and ranks map.
// The first slice describes the machine. Each rank has a slice of its own, which starts with its
// mailbox and goes on with the memory that it allocates.
#pragma once

#include <array>

#include "wire/queue.hpp"

namespace tidelock::wire {

inline constexpr const char* kRankVariable = "TIDELOCK_RANK";
inline constexpr const char* kArenaVariable = "TIDELOCK_ARENA_FD";
inline constexpr const char* kBellVariable = "TIDELOCK_BELL_FD";  // an eventfd: wakes the engine

// Changes with the layout of anything that a rank and its engine share.
inline constexpr std::uint32_t kArenaVersion = 1;

inline constexpr std::uint64_t kSliceBytes = std::uint64_t{1} << 48;
inline constexpr std::uint64_t kHeapStart = 2 << 20;  // within a slice

// Of the rank that is number `index` among its machine's.
constexpr std::uint64_t slice_start(std::size_t index) { return (index + 1) * kSliceBytes; }

// Followed by a MachineId for each rank of the job.
struct MachinePage {
  std::uint32_t version;
  Rank ranks;
  MachineId machines;
  std::uint32_t crowded;  // the host has more ranks and engines than cores
  std::array<char, 256> name;

  alignas(kCacheLine) std::atomic<std::uint32_t> engine_asleep;

  static std::size_t bytes_for(std::size_t ranks) {
    return sizeof(MachinePage) + ranks * sizeof(MachineId);
  }
  MachineId* machine_of() { return reinterpret_cast<MachineId*>(this + 1); }
};

struct Mailbox {
  // The engine reads the outbox at once up to here, and the rest at its next tick. So a short epoch
  // leaves in one piece, and one that stays open leaves all the same.
  alignas(kCacheLine) std::atomic<std::uint64_t> urgent;
  // Counts Revoked records, from before the engine takes their cut.
  alignas(kCacheLine) std::atomic<std::uint64_t> revocations;
  alignas(kCacheLine) std::atomic<std::uint32_t> asleep;  // a futex: whoever clears it wakes all
  std::atomic<std::uint32_t> backlog;  // the engine has records that the inbox had no room for

  Queue outbox;
  Queue inbox;
};
static_assert(sizeof(Mailbox) <= kHeapStart);

}  // namespace tidelock::wire
