// What an engine can tell the people who watch a job: events as they happen, and its state.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "protocol/cluster/membership.hpp"

namespace tidelock::protocol {

// Why a lock was reclaimed. The values are those of MPIX_RECLAIM_*.
enum class Cause : std::uint8_t { kFailed = 1, kPaused = 2, kUnreachable = 3, kHeldTooLong = 4 };

struct LockEvent {
  enum class Kind : std::uint8_t {
    kReclaimed,      // a holder lost its lock, and left a report
    kWaiterDropped,  // a waiter lost its place
    kRefused,        // a former holder tried to go on
    kHeldLong,       // held for 30 s while others wait
  };
  Kind kind{};
  Cause cause{};  // for kReclaimed and kWaiterDropped
  ContextId window = 0;
  Rank target = 0;
  Rank origin = 0;
  Time idle{};  // since the origin last used the lock
  std::size_t waiters = 0;
  std::uint64_t bytes = 0;       // in the report
  std::uint64_t unlocked = 0;    // the epoch, if it had let go and only its origin did not know
  std::uint64_t far_shared = 0;  // the epoch, if it held a shared lock from another machine
  std::string mirrored;          // the window's name, if the job holds it
};

struct LockUser {
  Rank origin = 0;
  bool exclusive = false;
  Time duration{};  // held or waited
};

struct ReportSummary {
  Rank origin = 0;
  Cause cause{};
  std::uint64_t ranges = 0;
  std::uint64_t bytes = 0;
};

// A local target that has waiters or open reports.
struct TargetSnapshot {
  ContextId window = 0;
  Rank target = 0;
  std::vector<LockUser> holders;
  std::vector<LockUser> waiters;
  std::vector<ReportSummary> reports;
};

// Of a checkpoint's last save. After kMaybe, the folder may have that, an earlier one or none.
enum class OnDisk : std::uint8_t { kNo, kMaybe, kYes };

inline const char* name_of(OnDisk state) {
  return state == OnDisk::kYes ? "yes" : state == OnDisk::kMaybe ? "maybe" : "no";
}

// From the machine of the save's first member.
struct SaveReport {
  Rank rank = 0;  // that member
  std::int64_t bytes = 0;
  Time pause{};
  Time duration{};
  bool is_progress = false;    // its step is higher than the name's last
  bool lacked_memory = false;  // so it failed, and a later offer will be saved instead
};

// A save has ended, or the number of copies of a checkpoint has changed otherwise. Or something is
// wrong with the checkpoint folder, and then the name may be empty.
struct CheckpointEvent {
  std::string name;
  std::int64_t step = 0;        // -1 if that is lost too
  int copies = 0;               // of the segment that has fewest: 2, 1, or 0 once it is lost
  std::string trouble;          // with a file, which it names
  bool left_unwritten = false;  // at the end of the job, which therefore fails
  OnDisk on_disk{};
  std::optional<SaveReport> save;
  // Only of a mirrored window, which has 1 for `copies` while it lacks one. The host comes first.
  std::optional<std::vector<MachineId>> holders;
  bool is_placement = false;  // it tells only of those
};

// A checkpoint whose list this machine keeps. One machine does so for each.
struct CheckpointSnapshot {
  std::string name;
  std::int64_t step = 0;
  int copies = 0;
  Time age{};
  std::size_t segments = 0;
  std::uint64_t bytes = 0;  // of one copy of them all
  OnDisk on_disk{};
  std::int64_t disk_step = -1;  // of the newest save that this job is known to have on disk
  Time disk_age{};
};

// A mirrored window of which this machine is the host.
struct MirrorSnapshot {
  std::string name;
  bool is_queue = false;
  std::uint64_t bytes = 0;
  std::vector<MachineId> machines;  // that hold it, the host first
  TargetSnapshot lock;              // empty unless it has waiters or open reports
  bool is_unwritten = false;        // to the checkpoint folder
  Time unwritten_for{};             // the age of the oldest change that the folder lacks
  // Of a queue.
  std::int64_t tasks = 0;
  std::int64_t done = 0;
  std::int64_t begun = 0;  // handed out, and not done
};

// Totals since the engine started, for its own targets.
struct Counters {
  std::uint64_t operations = 0;
  std::uint64_t bytes = 0;
  std::uint64_t epochs = 0;
  std::uint64_t reclaims = 0;
  std::uint64_t refusals = 0;
};

struct Snapshot {
  std::vector<MachineState> machines;
  Accusers stuck_with;
  std::vector<Rank> failed_ranks;  // whose windows are lost
  std::vector<TargetSnapshot> targets;
  Counters counters;
  std::vector<CheckpointSnapshot> checkpoints;
  std::vector<MirrorSnapshot> mirrors;
};

}  // namespace tidelock::protocol
