// The bodies of the records that make up an epoch. Each starts with the epoch's id.
#pragma once

#include <compare>

#include "data/reduce.hpp"
#include "data/run.hpp"
#include "wire/record.hpp"

namespace tidelock::wire {

using EpochId = std::uint64_t;   // counts up from 1 at each origin
using ReportId = std::uint64_t;  // counts up from 1 at each target
// How many bytes the origin had sent or asked for in an epoch. It orders the epoch's syncs, and
// its acknowledgment is the origin's credit.
using Ticket = std::uint64_t;

// What an origin may send before it knows of its grant. The target parks that much.
inline constexpr Ticket kEagerCredit = 160 * 1024;
// The most that one Operation record touches.
inline constexpr std::int64_t kFragmentBytes = 64 * 1024;
inline constexpr std::size_t kFragmentRuns = 240;

// Small enough that no sum over a fragment's blocks can overflow.
inline constexpr std::int64_t kFarthest = std::int64_t{1} << 60;
inline bool is_sane_up_to(const Run& run, std::int64_t longest) {
  std::int64_t reach = 0;
  return run.length > 0 && run.length <= longest && run.count > 0 && run.count <= kFragmentBytes &&
         run.offset > -kFarthest && run.offset < kFarthest &&
         !__builtin_mul_overflow(run.count - 1, run.stride, &reach) && reach > -kFarthest &&
         reach < kFarthest;
}
inline bool is_sane(const Run& run) { return is_sane_up_to(run, kFragmentBytes); }

enum class Mode : std::uint8_t {
  kExclusive,
  kShared,
  kActive,  // fence or post/start: no lock, never reclaimed, no report
};

// Whether the epoch has a seat in the target's gate.
enum class Seating : std::uint8_t {
  kNone,
  kWanted,  // once it is granted
  kTaken,   // by the origin itself, so the record only makes the engine look there
};

struct Lock {
  static constexpr Kind kKind = Kind::kLock;
  EpochId epoch = 0;
  ContextId window = 0;
  ReportId seen = 0;                  // the newest report there that the origin has been told of
  std::uint32_t link_generation = 0;  // the last that the origin heard of, for the target's machine
  Mode mode{};
  std::uint8_t direct = 0;   // the origin can store to the window without asking
  std::uint8_t far : 4 = 0;  // the origin is on another machine, so it may miss an answer
  std::uint8_t waives_question : 4 = 0;  // whether its writes are still wanted
  Seating seating{};
};

enum class Action : std::uint8_t {
  kPut,
  kGet,
  kAccumulate,
  kGetAccumulate,
  kCompareSwap,
  kCheck,  // only tests the bounds
};

// Followed by `runs` Runs, then the packed operand. A get and a no-op have none. A compare-and-swap
// has the new value, then the one to compare with. Each reading action is answered by one Data.
struct Operation {
  static constexpr Kind kKind = Kind::kOperation;
  EpochId epoch = 0;
  std::uint32_t runs = 0;
  Action action{};
  Element element{};
  Operator op{};
  std::uint8_t continued = 0;  // a later fragment of the same call
};

// What a write does with the value that it finds. A compare-and-swap combines.
enum class Effect : std::uint8_t { kReplaces, kCombines };

constexpr Effect effect_of(Action action, Operator op) {
  const bool replaces =
      action == Action::kPut || (action != Action::kCompareSwap && op == Operator::kReplace);
  return replaces ? Effect::kReplaces : Effect::kCombines;
}

constexpr bool reads(Action action) {
  return action == Action::kGet || action == Action::kGetAccumulate ||
         action == Action::kCompareSwap;
}

enum class Purpose : std::uint32_t {
  kProgress,  // acknowledged once granted and reached; saves nothing
  kFlush,
  kUnlock,
  kRelease,  // ends the epoch in any state, with no answer and no report
  kAbandon,  // the unlock failed as unreachable; if the target applied it, it files a report
  kLeaveWithoutUnlock,  // the holder goes without an unlock, and is reclaimed as if it had died
  kLastProgress,  // as kProgress, but an epoch that still waits for its grant is ended instead
  kStopWaiting,   // ends an epoch that still waits for its grant, and does nothing to any other
};

struct Sync {
  static constexpr Kind kKind = Kind::kSync;
  EpochId epoch = 0;
  Ticket ticket = 0;
  Purpose purpose{};
  std::uint32_t excused : 31 = 0;      // the epoch's rejections that this call will not fail for
  std::uint32_t is_unhurried : 1 = 0;  // an unlock whose success may wait for other records
};

// The flush with this ticket is returning success.
struct Confirm {
  static constexpr Kind kKind = Kind::kConfirm;
  EpochId epoch = 0;
  Ticket ticket = 0;
  ReportId repaired = 0;  // the reports up to this one go as the writes are saved
};

// A restore has made all bytes new, so no earlier epoch is to be reported.
struct Restored {
  static constexpr Kind kKind = Kind::kRestored;
  EpochId epoch = 0;
};

enum class Topic : std::uint64_t {
  kGeometry,
  kReports,
  kGate,      // the geometry, with a GateAddress
  kDetach,    // an empty geometry, once the region at `address` has been checked for plain stores
  kShutGate,  // no answer: the sender is inside the gate, and its delegation does not end
};

// Waits for the grant of `epoch`, if the target has that epoch.
struct Query {
  static constexpr Kind kKind = Kind::kQuery;
  EpochId epoch = 0;
  std::uint64_t query = 0;
  ContextId window = 0;
  Topic topic{};
  std::int64_t address = 0;
};

// Followed by the packed bytes, which mean nothing unless `valid`.
struct Data {
  static constexpr Kind kKind = Kind::kData;
  EpochId epoch = 0;
  std::uint64_t valid = 0;
};

struct Ack {
  static constexpr Kind kKind = Kind::kAck;
  EpochId epoch = 0;
  Ticket ticket = 0;
  std::uint64_t rejected = 0;  // operations since the last Ack that fell outside the window
  std::uint64_t kept = 0;      // the unlocked epoch's ranges, until a release or an abandonment
  // These two are on the lease clock, and count only in a shared lock's first Ack.
  Time arrived_by{};       // of the Lock
  Time exclusive_until{};  // nothing was saved there under an exclusive lock after this
};

enum class Ending : std::uint64_t { kWindowFreed = 1, kUnreachable, kLockLost, kUnseenReport };

// The target has ended the epoch, and ignores the rest of it. A window that is revoked, or whose
// owner has ended, answers nothing: the origin has that news from its own engine.
struct Over {
  static constexpr Kind kKind = Kind::kOver;
  EpochId epoch = 0;
  Ending ending{};
  ReportId newest = 0;  // with kUnseenReport
};

// How a rank on the target's machine can get there without the engine.
struct GateAddress {
  std::uint64_t token = 0;   // 0 if it cannot
  std::uint64_t gate = 0;    // in the arena
  std::uint64_t window = 0;  // likewise, or 0 if it is elsewhere
  std::uint64_t seats = 0;
};

struct Geometry {
  static constexpr Kind kKind = Kind::kGeometry;
  std::uint64_t query = 0;
  std::int64_t size = 0;  // negative if the window is freed, in answer to either topic
  std::int64_t unit = 0;
  GateAddress gate;
};

enum RangeFlag : std::uint64_t { kInDoubt = 1, kRewritten = 2, kDirect = 4 };

struct Range {
  std::int64_t offset = 0;
  std::int64_t length = 0;
  std::uint64_t flags = 0;
};

// The blocks of the run ascend and do not touch.
struct Ranges {
  Run run;
  std::uint64_t flags = 0;
};

// Followed by Ranges. A long report takes several records. One whose `report` is 0 ends the answer.
struct Report {
  static constexpr Kind kKind = Kind::kReport;
  std::uint64_t query = 0;
  ReportId report = 0;
  Rank origin = 0;
  std::uint16_t cause = 0;
  std::uint8_t has_failed = 0;  // the origin, which otherwise may only have left its epoch
  std::uint8_t is_spoiled = 0;
};

// The rank has failed, and its windows are lost. Its Fate waits for its last messages.
struct RankLost {
  static constexpr Kind kKind = Kind::kRankLost;
  std::uint64_t rank = 0;
};

// Asks the origin's engine to stop the origin from taking any more acknowledgments of the epoch.
struct Revoke {
  static constexpr Kind kKind = Kind::kRevoke;
  EpochId epoch = 0;
};

// Follows every Confirm that counts.
struct RevokeDone {
  static constexpr Kind kKind = Kind::kRevokeDone;
  EpochId epoch = 0;
};

// Tells the origin which of its Confirms counted: those up to `cut` in its queue.
struct Revoked {
  static constexpr Kind kKind = Kind::kRevoked;
  EpochId epoch = 0;
  std::uint64_t cut = 0;
};

// A rank that is stopped counts as paused only after a while.
enum class Condition : std::uint64_t { kRunning, kPaused, kFailed, kStopped };

// Of the record's source. It follows everything that the rank had sent by then.
struct OriginState {
  static constexpr Kind kKind = Kind::kOriginState;
  Condition condition{};
};

// A failure or a revocation that the sender's ranks may know of when they send what follows.
// A window's is followed by its Revocation.
struct End {
  static constexpr Kind kKind = Kind::kEnd;
  enum class Of : std::uint64_t { kRank, kMachine, kWindow };

  Of of{};
  std::uint64_t subject = 0;

  auto operator<=>(const End&) const = default;
};

// Asks for a word on the sender's Standing, or gives one on the receiver's. It is also a datagram.
struct Vouch {
  static constexpr Kind kKind = Kind::kVouch;
  static constexpr std::int64_t kMark = INT64_MIN;  // where any other datagram has the lease clock

  std::int64_t mark = kMark;
  std::uint64_t ticket = 0;
  std::uint32_t is_answer = 0;
  std::uint32_t machines = 0;  // that the asker knows of, and so counts its majority among
};

}  // namespace tidelock::wire
