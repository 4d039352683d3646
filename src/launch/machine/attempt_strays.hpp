// The strays of one attempt on one machine, be it a team's or a member's. Marks tell whose they
// are.
#pragma once

#include "launch/machine/strays.hpp"
#include "protocol/cluster/membership.hpp"

namespace tidelock::launch {

class AttemptStrays : public Strays {
 public:
  AttemptStrays() = default;
  explicit AttemptStrays(std::map<Rank, ProcessMark> marks) : marks_(std::move(marks)) {}

  // One look serves all attempts, since it takes a list of all of this process's children.
  static void look_at(const std::vector<AttemptStrays*>& attempts);

  // Returns whether it was one of these.
  bool child_ended(const EndedChild& child, Time now);
  // One of them, as of the last look.
  std::optional<pid_t> any_left() const;
  protocol::Verdict verdict(const std::string& host) const;

 private:
  std::map<Rank, ProcessMark> marks_;
  std::map<Rank, pid_t> left_;
};

}  // namespace tidelock::launch
