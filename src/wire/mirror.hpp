// How a rank reaches a mirrored window. It asks its engine for the name, and gets a number that no
// rank has. It then sends the records of ordinary epochs there. A Query for the geometry makes the
// window as large as its `address`, and a RankLost with that number says that the window is gone.
#pragma once

#include "wire/checkpoint.hpp"

namespace tidelock::wire {

inline constexpr std::int64_t kLargestMirror = 64 << 20;
inline constexpr Rank kFirstMirror = kMostRanks;

constexpr bool is_mirror(Rank target) { return target >= kFirstMirror; }

enum class MirrorTask : std::uint32_t {
  kOpen,
  kFind,       // opens it, unless it would have to be made as zeros
  kAwait,      // opens it once another rank has made it
  kPeek,       // says whether this job has it, and the number of its latest window, if any
  kLookUp,     // says whether this job or its folder has it
  kListTasks,  // of a queue, whose checkpoints are in the folder. It opens nothing
  kDrop,
  kSync,  // this one goes to the window's own number
};

enum class MirrorUse : std::uint32_t { kPlain, kQueue, kAny };

// It replaces the rank's call of the same number, if that still waits.
struct MirrorCall {
  static constexpr Kind kKind = Kind::kMirrorCall;
  std::uint64_t call = 0;  // numbered by the rank
  MirrorTask task{};
  MirrorUse use{};
  CheckpointName name;
  // For kDrop: the number of a queue that hands out no more. Any other queue gives kOtherUse.
  std::uint64_t closed = 0;

  bool accepts(MirrorUse found) const { return use == found || use == MirrorUse::kAny; }
  bool is_sound() const {
    return task <= MirrorTask::kDrop && (use < MirrorUse::kAny || task != MirrorTask::kOpen) &&
           name.bytes.front() != 0 && name.bytes.back() == 0;
  }
};

enum class MirrorOutcome : std::uint32_t {
  kDone,
  kMissing,  // no mirrored window has the name
  kLost,
  kOtherUse,
  kNoFolder,
  kNoSpace,
  kFileError,
  kCutOff,  // which the rank finds out by itself
  kListed,  // one task for kListTasks. Another result follows
};

struct MirrorResult {
  static constexpr Kind kKind = Kind::kMirrorResult;
  std::uint64_t call = 0;
  MirrorOutcome outcome{};
  Rank target = 0;  // that was opened or found, or the task that is listed
};

}  // namespace tidelock::wire
