// The records between a rank and its checkpoint store, the part of its engine that keeps
// checkpoints.
#pragma once

#include <algorithm>
#include <array>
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

enum class CheckpointTask : std::uint64_t { kSave, kRestore, kDrop, kSync };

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
  kCaptured,  // a save in the background is done with the window. Its result follows
};

// One rank's share of a call. The checkpoint store reads or writes its window until it gives a
// result.
struct CheckpointCall {
  static constexpr Kind kKind = Kind::kCheckpointCall;
  ContextId call = 0;  // the same at each member, and never used again
  CheckpointTask task{};
  ContextId window = 0;
  std::uint32_t member = 0;
  std::uint32_t members = 1;
  std::int64_t step = 0;
  CheckpointOutcome veto{};  // ends the call for every member, before it has begun
  std::uint32_t in_background = 0;
  CheckpointName name;

  bool has_window() const { return task <= CheckpointTask::kRestore; }
  bool is_sound() const {
    return call != 0 && task <= CheckpointTask::kSync && member < members && name.bytes.back() == 0;
  }
};

// Gives a call up. A call that has a result is ended only when every
// member has one, or has given up.
struct CheckpointEnd {
  static constexpr Kind kKind = Kind::kCheckpointEnd;
  ContextId call = 0;
  std::uint64_t wants_done = 0;
};

struct CheckpointResult {
  static constexpr Kind kKind = Kind::kCheckpointResult;
  ContextId call = 0;
  std::int64_t step = 0;  // that was restored
  CheckpointOutcome outcome{};
  std::uint32_t unused = 0;
};

}  // namespace tidelock::wire
