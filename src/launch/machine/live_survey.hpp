// Puts one question to the job's other live machines, in round after round, and never blocks.
#pragma once

#include "engine/engine.hpp"
#include "launch/link/survey.hpp"

namespace tidelock::launch {

class LiveSurvey {
 public:
  LiveSurvey(const Plan& plan, MachineId self, engine::Engine& engine, std::string type)
      : plan_(plan), self_(self), engine_(engine), type_(std::move(type)) {}

  // Gives the answers once a round is complete, and begins another at a later call. A machine that
  // lives and cannot be reached has an empty one. Without descriptors, no round is complete.
  std::optional<std::vector<Json>> poll(const Json& question);
  // Forgets the round that is under way, whose answers may no longer hold.
  void abandon() { survey_.reset(); }

 private:
  std::vector<Callee> live_others();

  const Plan& plan_;
  const MachineId self_;
  engine::Engine& engine_;
  const std::string type_;
  engine::Poller poller_;
  std::optional<Survey> survey_;
  Time began_{};
  Time look_at_{};
};

}  // namespace tidelock::launch
