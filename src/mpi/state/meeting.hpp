// What the ranks of a group decide at a meeting. Each gets the same sum of their votes, and so
// comes to the same decision.
#pragma once

#include "mpi/state/outlook.hpp"
#include "wire/checkpoint.hpp"

namespace tidelock::mpi::state {

// What one rank brings to a meeting, or all of them.
struct Vote {
  wire::CheckpointName name;
  std::int64_t step = 0;
  Time since_meeting{};
  Time since_save{};  // the age of the work that no save has
  Time interval{};    // negative if the engine has asked for a save
  bool unanimous = true;
  bool is_asked = false;
  bool is_leaving = false;  // the world is about to move or stop
  bool is_saving = false;   // this name
  bool is_saving_any = false;
  double bytes = 0;
  Time time_of_day{};  // at the first rank
};

inline Vote combine(const Vote& lower, const Vote& higher) {
  return {
      lower.name,
      lower.step,
      std::max(lower.since_meeting, higher.since_meeting),
      std::max(lower.since_save, higher.since_save),
      std::max(lower.interval, higher.interval),
      lower.unanimous && higher.unanimous && lower.name == higher.name && lower.step == higher.step,
      lower.is_asked || higher.is_asked,
      lower.is_leaving || higher.is_leaving,
      lower.is_saving || higher.is_saving,
      lower.is_saving_any || higher.is_saving_any,
      lower.bytes + higher.bytes,
      lower.time_of_day};
}

struct Decision {
  enum class Save : std::uint8_t {
    kNone,
    kInBackground,  // if it is the group's turn
    kLast,          // at full speed, since no further step would be kept
  };

  Save save = Save::kNone;
  Time longest_gap{};  // until the next meeting
};

inline Decision decide(const Vote& vote) {
  using enum Decision::Save;
  constexpr Time kGapWhileLeaving = 100ms;  // only a meeting can have the group stand still
  if (vote.is_asked && vote.is_leaving) return {kLast, kGapWhileLeaving};
  const Time period = vote.interval < 0s ? kMeetEvery : std::min(kMeetEvery, vote.interval);
  const bool is_due = vote.is_asked || vote.since_save + period / 2 >= vote.interval;
  const Time gap =
      vote.is_asked ? kMeetEvery : longest_gap(vote.interval, is_due ? 0s : vote.since_save);
  return {is_due && !vote.is_saving ? kInBackground : kNone,
          vote.is_leaving ? std::min(gap, kGapWhileLeaving) : gap};
}

}  // namespace tidelock::mpi::state
