// The members that an operator has stopped, until they are resumed or the run ends. No I/O.
//
// The orders go to every machine, and need no agreement. A machine that has missed a stop learns of
// it from the attempt's agreed end, and one that has missed a resumption from the next start.
#pragma once

#include <map>

#include "protocol/attempt.hpp"

namespace tidelock::protocol::ensemble {

class Holds {
 public:
  static constexpr const char* kReason = "tidelock stop held it back";

  // `last` is the member's last attempt so far. The next may be on its way, if none runs.
  void stop(AttemptId last, bool runs) {
    members_[last.member] = {.is_held = true, .stops_up_to = last.number + (runs ? 0 : 1)};
  }
  // Every machine has this before any has the next, so none stops the attempt that follows.
  void spare(AttemptId last) {
    members_[last.member].stops_up_to = 0;
    members_[last.member].resumed_in = last.number;
  }
  void resume(AttemptId last) {
    spare(last);
    members_[last.member].is_held = false;
  }

  void started(AttemptId id) {
    const auto found = members_.find(id.member);
    if (found != members_.end() && !must_stop(id)) found->second.is_held = false;
  }
  void ended(AttemptId id, const AttemptResult& result) {
    if (result.reason == kReason && id.number > members_[id.member].resumed_in)
      members_[id.member].is_held = true;
  }

  bool is_held(std::uint32_t member) const {
    const auto found = members_.find(member);
    return found != members_.end() && found->second.is_held;
  }
  bool must_stop(AttemptId id) const {
    const auto found = members_.find(id.member);
    return found != members_.end() && id.number <= found->second.stops_up_to;
  }

 private:
  struct Hold {
    bool is_held = false;
    std::uint32_t stops_up_to = 0;
    std::uint32_t resumed_in = 0;
  };

  std::map<std::uint32_t, Hold> members_;
};

}  // namespace tidelock::protocol::ensemble
