// The bodies of the records between a rank and its own engine.
#pragma once

#include "wire/record.hpp"

namespace tidelock::wire {

struct Attach {
  static constexpr Kind kKind = Kind::kAttach;
  std::int64_t pid = 0;
};

enum class Backing : std::uint64_t {
  kArena,    // `place` is an offset in the machine's shared memory
  kProcess,  // `place` is an address in the rank; 0, with size 0, for a dynamic window
};

// Expose, Region and Withdraw are each answered by one Done.
struct Expose {
  static constexpr Kind kKind = Kind::kExpose;
  ContextId window = 0;
  Backing backing{};
  std::uint64_t place = 0;
  std::int64_t size = 0;
  std::int64_t unit = 1;
};

struct Region {
  static constexpr Kind kKind = Kind::kRegion;
  ContextId window = 0;
  std::int64_t address = 0;
  std::int64_t size = 0;  // negative to detach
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

enum class Milestone : std::uint64_t { kTolerant, kNoticed, kFinalized };

struct Note {
  static constexpr Kind kKind = Kind::kNote;
  Milestone milestone{};
};

struct RevokeContext {
  static constexpr Kind kKind = Kind::kRevokeContext;
  ContextId context = 0;
};

// Followed by the reason, as text.
struct Abort {
  static constexpr Kind kKind = Kind::kAbort;
  std::int64_t status = 0;
};

struct RankFailed {
  static constexpr Kind kKind = Kind::kRankFailed;
  std::uint64_t rank = 0;
};

enum class Reach : std::uint64_t { kLive, kUnreachable, kCutOff, kFailed };

// Each time an engine gives up on a machine, it starts a new era, which ends the epochs there.
struct MachineChanged {
  static constexpr Kind kKind = Kind::kMachineChanged;
  MachineId machine = 0;
  std::uint32_t era = 0;
  Reach reach{};
};

struct AllFinalized {
  static constexpr Kind kKind = Kind::kAllFinalized;
  std::uint64_t unused = 0;
};

}  // namespace tidelock::wire
