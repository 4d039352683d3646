// The bodies of the records between a rank and its own engine.
#pragma once

#include "wire/record.hpp"
#include "wire/unique_ids.hpp"

namespace tidelock::wire {

struct Attach {
  static constexpr Kind kKind = Kind::kAttach;
  // Zero from a rank in another PID namespace. That locks the first byte of its mailbox instead,
  // and the kernel tells the engine who has the lock.
  std::int64_t pid = 0;
};

enum class Backing : std::uint64_t {
  kArena,    // `place` is an offset in the machine's shared memory
  kProcess,  // `place` is an address in the rank
  kDynamic,  // `place` is the offset of a RegionLog, and the size is 0
};

// Bytes of the shared heap that so many ranks map for one window.
struct SharedBlock {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  std::uint64_t ranks = 0;
};

// Expose, ReadRegions and Withdraw are each answered by one Done.
struct Expose {
  static constexpr Kind kKind = Kind::kExpose;
  ContextId window = 0;
  Backing backing{};
  std::uint64_t place = 0;
  std::int64_t size = 0;
  std::int64_t unit = 1;
  std::uint64_t mark = 0;     // the address of a spare byte, which is not mapped after an exec
  std::uint64_t address = 0;  // of the window in the rank, unless it is dynamic
  SharedBlock block;
};

// The window's RegionLog is full, or is watched and has a new region.
struct ReadRegions {
  static constexpr Kind kKind = Kind::kReadRegions;
  ContextId window = 0;
};

struct Withdraw {
  static constexpr Kind kKind = Kind::kWithdraw;
  ContextId window = 0;
};

struct Done {
  static constexpr Kind kKind = Kind::kDone;
  std::int64_t error = 0;  // an errno value
};

// The rank has long waited for the record's destination, so the stream there is worth a probe.
struct Nudge {
  static constexpr Kind kKind = Kind::kNudge;
  std::uint64_t unused = 0;
};

enum class Milestone : std::uint64_t {
  kTolerant,
  kNoticed,
  kFinalized,
  kWindowHandler,
  kLostContact,
  kCommunicates,
  kLeft,        // MPI_Finalize is about to return
  kSaves,       // it makes State or Queue calls
  kProgressed,  // its team has finished a task, or saved at a higher step
};

struct Note {
  static constexpr Kind kKind = Kind::kNote;
  Milestone milestone{};
};

// Something about one rank that comes and goes, and that every machine hears of. It holds while the
// highest version is odd, so news may arrive in any order.
struct RankNews {
  static constexpr Kind kKind = Kind::kRankNews;
  // Any other topic is the context of a pool in which the rank waits as a spare.
  static constexpr std::uint64_t kPaused = 0;
  // A target on another machine has taken a shared lock from it. The version is of_epoch().
  static constexpr std::uint64_t kLostSharedLock = 1;
  static constexpr std::uint64_t kFinalized = ~std::uint64_t{0};  // told only in a job with spares
  // The rank has freed the pool.
  static constexpr std::uint32_t kLastVersion = UINT32_MAX - 1;

  // Never zero, and never less for a later epoch. An id counts above its low 22 bits.
  static constexpr std::uint32_t of_epoch(std::uint64_t id) {
    return id >> 53 != 0 ? ~std::uint32_t{0} : static_cast<std::uint32_t>(id >> 22) + 1;
  }

  // Pauses are told to the whole family, and a lost lock to its rank. See Follow for the rest.
  bool must_be_followed() const { return topic > kLostSharedLock; }

  std::uint64_t topic = 0;
  Rank rank = 0;
  std::uint32_t version = 0;
};

// Begins or ends a rank's interest in a topic of RankNews. At the beginning the engine tells it all
// that it knows, and then sends this back. Ranks that have finalized are told of by Fates.
struct Follow {
  static constexpr Kind kKind = Kind::kFollow;
  std::uint64_t topic = 0;
  std::uint64_t begins = 0;
};

// Followed by the reason, as text.
struct Abort {
  static constexpr Kind kKind = Kind::kAbort;
  std::int32_t status = 0;
  std::uint16_t follows_death = 0;    // a fatal error that only tells of another rank's death
  std::uint16_t is_of_whole_job = 0;  // and not only of an attempt
};

// What can become of a rank for good. Only a job with spares hears of the second.
enum class Fate : std::uint32_t { kFailed, kFinalized };
inline constexpr std::size_t kKindsOfFate = 2;

// An engine numbers the ranks that meet each fate, from 1, in the table that its ranks share. Each
// family has its own numbers for failures. A number counts for a rank only once this has reached
// it, so fates keep their place among messages.
struct Fates {
  static constexpr Kind kKind = Kind::kFates;
  Fate fate{};
  std::uint32_t count = 0;
};

enum class Reach : std::uint64_t { kLive, kUnreachable, kCutOff, kFailed };

// Each time an engine gives up on a machine, it starts a new link generation, which ends the epochs
// there.
struct MachineChanged {
  static constexpr Kind kKind = Kind::kMachineChanged;
  MachineId machine = 0;
  std::uint32_t link_generation = 0;
  Reach reach{};
};

// A machine has fallen silent, or is back. Unlike MachineChanged, this ends nothing.
struct Silence {
  static constexpr Kind kKind = Kind::kSilence;
  MachineId machine = 0;
  std::uint32_t silent = 0;
};

struct AllFinalized {
  static constexpr Kind kKind = Kind::kAllFinalized;
  std::uint64_t has_unfinished_queue = 0;  // exact only in a job of one machine
};

}  // namespace tidelock::wire
