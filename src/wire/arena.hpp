// The layout of a machine's shared memory: one sparse, unnamed file that its engine and ranks map.
// The first slice describes the machine. Each rank has a slice of its own, which starts with its
// mailbox and goes on with the memory that it allocates.
#pragma once

#include <array>

#include "base/futex.hpp"
#include "base/patience.hpp"
#include "wire/gate.hpp"

namespace tidelock::wire {

inline constexpr const char* kRankVariable = "TIDELOCK_RANK";
inline constexpr const char* kArenaVariable = "TIDELOCK_ARENA_FD";
inline constexpr const char* kBellVariable = "TIDELOCK_BELL_FD";  // an eventfd: wakes the engine
inline constexpr const char* kProgramVariable = "TIDELOCK_APPNUM";

// Changes with the layout of anything that a rank and its engine share.
inline constexpr std::uint32_t kArenaVersion = 4;

inline constexpr std::uint64_t kSliceBytes = std::uint64_t{1} << 48;
// Within a slice. What a rank allocates for others too must outlive it, so that has its own half.
inline constexpr std::uint64_t kHeapStart = 4 << 20;
inline constexpr std::uint64_t kSharedHeapStart = kSliceBytes / 2;

inline constexpr std::uint64_t kGatesStart = kSliceBytes / 2;  // in the first slice

// Of the rank that is number `index` among its machine's.
constexpr std::uint64_t slice_start(std::size_t index) { return (index + 1) * kSliceBytes; }

// Followed by a MachineId for each rank of the job.
struct MachinePage {
  std::uint32_t version;
  Rank ranks;
  std::int32_t engine_pid;
  Temper temper;
  std::array<char, 256> name;

  alignas(kCacheLine) std::atomic<std::uint32_t> engine_asleep;
  alignas(kCacheLine) std::atomic<Time> engine_yielded_at;  // zero once it has its core back

  static std::size_t bytes_for(std::size_t ranks) {
    return sizeof(MachinePage) + ranks * sizeof(MachineId);
  }
  MachineId* machine_of() { return reinterpret_cast<MachineId*>(this + 1); }
};

// Carries messages from one other rank of the machine. The engine never looks at it.
struct Lane {
  static constexpr std::size_t kLongest = 16 * 1024 + 128;
  using Queue = QueueOf<32 * 1024, kLongest>;

  alignas(kCacheLine) std::atomic<Rank> sender;  // plus 1
  std::atomic<std::uint64_t> detours;  // its messages that have come through the engine instead
  Queue queue;
};

struct Mailbox {
  static constexpr std::size_t kLanes = 32;
  static constexpr std::uint32_t kForInput = 1;  // bits of `asleep`
  static constexpr std::uint32_t kForSpace = 2;

  // The engine reads the outbox when this changes, and at each tick. So a short epoch leaves in one
  // piece, and one that stays open leaves all the same.
  alignas(kCacheLine) std::atomic<std::uint64_t> urgent;
  // Counts Revoked records, from before the engine takes their cut.
  alignas(kCacheLine) std::atomic<std::uint64_t> revocations;
  alignas(kCacheLine) std::atomic<std::uint32_t> asleep;  // a futex: whoever clears it wakes all
  std::atomic<std::uint32_t> backlog;  // the engine has records that the inbox had no room for

  Journal journal;
  Queue outbox;
  Queue inbox;
  alignas(kCacheLine) std::atomic<std::uint32_t> lanes_claimed;
  std::array<Lane, kLanes> lanes;

  // Call after making true what the sleepers wait for.
  void wake(std::uint32_t reasons) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    if ((asleep.load(std::memory_order_relaxed) & reasons) != 0 && asleep.exchange(0) != 0) {
      futex_wake_all(asleep);
    }
  }
};
static_assert(sizeof(Mailbox) <= kHeapStart);

}  // namespace tidelock::wire
