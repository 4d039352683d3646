// One simulated machine's part in a job with teams: the real scheduler, with checks around it.
#pragma once

#include "protocol/ensemble/scheduler.hpp"
#include "simulator/node_attempts.hpp"

namespace tidelock::simulator {

class Node;
class Simulation;

class ModelTeams final : public NodeAttempts, protocol::ensemble::Scheduler::Host {
 public:
  ModelTeams(Simulation& simulation, Node& node);

  const WorldScript& script_of(WorldId world) override;
  void start_ranks(WorldId world) override;
  void job_ended(const protocol::Verdict& verdict) const override;

 private:
  protocol::AttemptScheduler& scheduler() override { return real_; }
  bool has_check() const override { return false; }
  void begin_attempt(WorldId /*world*/) override {}
  void end_attempt(WorldId /*world*/) override {}
  void run_step(WorldId world, protocol::AttemptStep step) override;
  void warn_attempt(WorldId world, protocol::AttemptCause cause) override;
  void kill_attempt(WorldId /*world*/, protocol::AttemptCause /*cause*/) override {}
  void team_started(WorldId world) override;
  void team_ended(WorldId world, const protocol::AttemptResult& result) override;
  void team_waits(std::uint32_t team) override;

  protocol::ensemble::Date date() const override;
  std::string machine_name(MachineId machine) const override { return fmt::format("m{}", machine); }

  Simulation& simulation_;
  Node& node_;
  protocol::ensemble::Scheduler real_;
  std::vector<std::uint32_t> kills_;  // in a row, by team
  bool must_fail_ = false;
  Time last_end_{};
};

}  // namespace tidelock::simulator
