// Where a rank's time has gone so far, kept in its mailbox for the people who watch the job. One
// thread of the rank writes it. A reader may catch it half changed, so nothing else may depend on
// it.
#pragma once

#include <array>
#include <atomic>

#include "base/ids.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::wire {

enum class Use : std::uint32_t {
  kComputing,
  kSaving,
  kRecovering,
  kSpare,  // it stands by, and is no part of the work
  // The rest are waits.
  kMessage,
  kCollective,
  kLock,    // at a gate of this machine, or for the turn of its kind
  kAnswer,  // from a target, which may first have to grant its lock
  kOtherWait,
};
inline constexpr std::size_t kUses = static_cast<std::size_t>(Use::kOtherWait) + 1;
inline constexpr bool is_wait(Use use) { return use >= Use::kMessage; }

// Instants are those of read_clock().
struct TimeAccount {
  // A state that the rank could go back to.
  struct Mark {
    std::atomic<Time> noted_at;  // zero if there is none
    std::atomic<Time> age;       // by then
    std::atomic<std::int64_t> step;
  };

  std::atomic<Time> opened_at;  // in MPI_Init
  std::atomic<Time> since;      // when `use` began, which `spent` does not have yet
  std::atomic<Use> use;
  std::array<std::atomic<Time>, kUses> spent;
  // Of the waits: the part in which it polled, and then found that it still had to wait.
  std::atomic<Time> polled_in_vain;
  // The rank that it has lately waited for most, and all its waits for whichever that was.
  std::atomic<Rank> awaited;
  std::atomic<Time> for_awaited;

  std::atomic<std::int64_t> step;    // the last that it offered or saved
  std::atomic<std::uint64_t> steps;  // by which that has risen in all
  Mark saved;                        // or restored, whichever came last
  Mark restored;                     // the first time
  CheckpointName name;               // of `saved`
};

}  // namespace tidelock::wire
