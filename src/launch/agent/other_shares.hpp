// Where a scheduler starts a launcher on every host, carries what one of them was told to do to
// the whole job to the other hosts, through their engines. In any other job it does nothing.
#pragma once

#include "launch/link/survey.hpp"

namespace tidelock::launch {

class OtherShares {
 public:
  OtherShares(const Plan& plan, engine::Poller& poller) : plan_(plan), poller_(poller) {}

  // Passes on the launcher's "warn", unless another share's arrives first.
  void warn(const Json& order, Time now);
  void warned_by_another() { warning_.reset(); }

  // A stopped engine cannot be told to resume. So the others stop until this one answers again.
  void suspend();
  void resume();
  void follow(MachineId leader);
  // Once, when the engine that this share followed runs again, or is lost.
  bool leader_has_resumed();

  void tick(Time now);

 private:
  void tell_all(std::optional<Survey>& survey, std::string_view type, const Json& order);

  const Plan& plan_;
  engine::Poller& poller_;
  std::optional<Json> warning_;
  Time warn_at_{};
  std::optional<Survey> warned_;
  std::optional<Survey> followers_;
  std::optional<Survey> leader_;
};

}  // namespace tidelock::launch
