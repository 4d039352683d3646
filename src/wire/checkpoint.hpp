// The records between a rank and its checkpoint store, the part of its engine that keeps
// checkpoints.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <string_view>

#include "wire/record.hpp"

namespace tidelock::wire {

struct CheckpointName {
  static constexpr std::size_t kLongest = 63;

  static CheckpointName of(std::string_view text) {
    CheckpointName name;
    text.copy(name.bytes.data(), kLongest);
    return name;
  }
  std::string_view text() const { return {bytes.begin(), std::ranges::find(bytes, '\0')}; }
  auto operator<=>(const CheckpointName&) const = default;

  alignas(8) std::array<char, kLongest + 1> bytes{};
};

enum class CheckpointTask : std::uint64_t {
  kSave,
  kRestore,
  kRead,  // some of one segment, by one rank
  kDrop,
  kSync,
  kForget,  // a drop that leaves the folder alone
  kClaim,   // of the name, for a team
  // The rest are for the machine's Pacer, and no store hears of them.
  kEnlist,  // the rank makes State or Queue calls, and has nothing to save now. It gets no result
  kAdvise,
  kAskCourse,
  kAskCourseBetweenTasks,
  kReserve,
};

// Its result is all there is to it, and it needs no end.
constexpr bool is_question(CheckpointTask task) {
  return task >= CheckpointTask::kAdvise && task <= CheckpointTask::kAskCourseBetweenTasks;
}

enum class CheckpointOutcome : std::uint32_t {
  kNone,
  kDone,
  kMissing,
  kWrongSize,
  kReported,  // a segment has an open report
  kNoMemory,
  kFault,      // a window's memory cannot be reached
  kAbandoned,  // by a member
  kRefused,    // a member could not lock its segment
  kNoFolder,   // the job has no checkpoint folder
  kNoSpace,    // in that folder
  kFileError,
  kCaptured,   // a save in the background is done with the window. Its result follows
  kDenied,     // the system keeps the engine out of the rank's memory
  kReplaced,   // the edition that was to be read
  kClaimed,    // by another team
  kDiscarded,  // a save for a task whose queue has been dropped
};

// What a rank is to do, since its world may be about to move or stop.
enum class Course : std::uint64_t {
  kStandStill,  // it has saved, and no other needs it to get to a save
  kGoOn,        // until that is so
  kStay,
};

// Scattered memory of a rank, which stands in for a window.
struct CheckpointArrays {
  std::uint64_t runs = 0;  // the address of a table of Runs, whose offsets are addresses
  std::uint64_t count = 0;
  std::uint64_t mark = 0;  // as in Expose
};

// Which bytes of a segment a call looks at first. A read takes them, and a restore changes nothing
// unless each member already has them.
struct CheckpointExcerpt {
  std::uint64_t segment = 0;  // these three are for a read
  std::uint64_t edition = 0;  // 0 for any
  std::int64_t offset = 0;
  std::int64_t length = 0;
};

// What a rank that offers saves knows of them.
struct CheckpointOffer {
  std::int64_t bytes = 0;
  std::int64_t pause_ns = 0;   // of its last save, or 0
  std::uint64_t machines = 0;  // of its communicator
  std::int64_t resident = 0;   // all of its own memory, for kReserve
  std::int64_t drag_ns = 0;    // by how much else its last save held its steps back
  // For how long a save that began now would be safe before its task is done, or -1 if unknown.
  std::int64_t useful_ns = -1;
};

inline constexpr std::uint32_t kNoTeam = UINT32_MAX;
// Stands for the number of a queue that an earlier job has left, and this one has not opened.
inline constexpr std::uint64_t kUnopenedQueue = 1;

// By what right a call changes a name.
struct CheckpointClaim {
  std::uint32_t team = kNoTeam;        // these five are for kClaim
  std::uint32_t is_offer = 0;          // and this is for a save too
  std::uint64_t ended_team = kNoTeam;  // whose claim no longer counts
  std::uint64_t task = 0;              // a hash of the task for which it has restored the name
  std::uint64_t seen = 0;              // the edition that the team has restored or read
  // The rest are for a task's name. A queue has its window's number, which rises with each new one.
  std::uint64_t held_from = 0;          // a save is by the task's holder, in this queue
  std::uint64_t after = 0;              // a save follows the drops of all queues up to this one
  std::uint64_t for_queue = 0;          // a drop is made on its behalf
  std::uint32_t ends_queue = 0;         // and is part of that queue's own drop
  std::uint32_t is_of_all_members = 0;  // in an ensemble
};

// What a call has found, as far as it has come.
struct CheckpointFacts {
  std::uint64_t edition = 0;  // differs for each save of the name
  std::int64_t bytes = 0;     // of all segments, or of the one that was read
  std::int64_t age_ns = 0;
  std::int64_t pause_ns = 0;  // the longest capture of a save in the background
  std::uint32_t segments = 0;
  std::uint32_t misfit = 0;       // a member whose segment is to blame for kWrongSize
  std::uint32_t is_lost = 0;      // and therefore missing
  std::uint32_t is_progress = 0;  // a save has a higher step than the last
  std::uint32_t rival = 0;        // the team, for kClaimed
  std::uint32_t rival_offers = 0;
  std::uint64_t was_crowded = 0;  // a save found no memory while others had some, and may soon fit
};

// One rank's share of a call. The checkpoint store reads or writes its window until it gives a
// result.
struct CheckpointCall {
  static constexpr Kind kKind = Kind::kCheckpointCall;
  ContextId call = 0;  // the same at each member, and never used again
  CheckpointTask task{};
  ContextId window = 0;  // or none, for `arrays`
  std::uint32_t member = 0;
  std::uint32_t members = 1;
  std::int64_t step = 0;     // for kReserve, the group's place in line: the lowest is first
  CheckpointOutcome veto{};  // ends the call for every member, before it has begun
  std::uint32_t in_background = 0;
  CheckpointName name;
  CheckpointArrays arrays;
  CheckpointExcerpt excerpt;
  CheckpointOffer offer;  // has no machines unless Tidelock chose to make the call
  CheckpointClaim claim;

  bool has_window() const { return task <= CheckpointTask::kRead; }
  bool is_sound() const {
    return call != 0 && task <= CheckpointTask::kReserve && member < members &&
           name.bytes.back() == 0;
  }
};

// Gives a call up. A call that has a result is ended only when every
// member has one, or has given up.
struct CheckpointEnd {
  static constexpr Kind kKind = Kind::kCheckpointEnd;
  ContextId call = 0;
  std::uint32_t wants_done = 0;
  std::uint32_t ends_turn = 0;  // that kReserve gave the rank
};

struct CheckpointResult {
  static constexpr Kind kKind = Kind::kCheckpointResult;
  ContextId call = 0;
  std::int64_t step = 0;  // that was restored
  CheckpointOutcome outcome{};
  std::uint32_t has_written = 0;  // to this member's window
  CheckpointFacts facts;
  std::int64_t interval_ns = 0;   // for kAdvise: between saves, or negative if one is wanted now
  Course course = Course::kStay;  // for that, and for kAskCourse
};

}  // namespace tidelock::wire
