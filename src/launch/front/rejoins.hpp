// In a job with teams, has a host join again whose machine was expelled although it lived.
#pragma once

#include "launch/front/additions.hpp"

namespace tidelock::launch {

class Rejoins {
 public:
  Rejoins(const Plan& plan, Additions& additions, const RunningClock& clock)
      : plan_(plan), additions_(additions), clock_(clock) {}

  // Its agent has said that the machine and its ranks have ended.
  void expelled(const Host& host);
  void joined(const Host& host);
  // `others` are hosts of the job that this launcher has not started.
  void tick(const std::function<std::vector<Host>()>& others);
  void give_up() { hosts_.clear(); }
  bool any_under_way() const;

 private:
  struct Record {
    int expulsions = 0;  // in a row, with no long membership between
    int tries_left = 0;
    Time joined_at{};
    Time try_at{};
    std::optional<std::uint64_t> token;  // of the addition that is under way
  };

  void put_off(Record& record) const;

  const Plan& plan_;
  Additions& additions_;
  const RunningClock& clock_;
  std::map<std::string, Record> hosts_;  // by name
};

}  // namespace tidelock::launch
