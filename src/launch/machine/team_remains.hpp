// What the ranks of a team's attempt leave behind on one machine: background steps, and output on
// its way. Both would go with the machine, so the attempt is not over there until they are.
#pragma once

#include "launch/machine/attempt_strays.hpp"

namespace tidelock::launch {

class TeamRemains {
 public:
  // How things stand with the attempt, once its ranks here have ended.
  enum class Outlook : std::uint8_t {
    kRanksRun,  // it may pass, and some team has ranks
    kInTheWay,  // it may pass, and another team waits for its slots
    kLast,      // it may pass, and the job waits only for such steps
    kWarned,    // it will start again, and its steps may be finishing its save
    kFailed,
  };

  TeamRemains() = default;
  TeamRemains(std::map<Rank, ProcessMark> marks, Time linger)
      : strays(std::move(marks)), linger_(linger) {}

  // `elapsed` is the time since the last call.
  bool awaits_steps(Outlook outlook, Time elapsed);
  // Its steps run on without it, and the job's end judges them.
  bool gives_way() const { return gives_way_; }
  // A slow reader of the job's output has held up the steps for this long.
  void spare(Time held_up) { lingered_ = std::max<Time>(lingered_ - held_up, 0s); }
  protocol::Verdict verdict(const std::string& host) const;

  AttemptStrays strays;

 private:
  Time linger_{};
  Time lingered_{};
  bool gives_way_ = false;
  std::optional<std::string> overdue_;  // the name of a step
};

}  // namespace tidelock::launch
