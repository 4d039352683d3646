// One simulated machine's part in an ensemble: the real scheduler, with models of the commands, the
// signals and the folder.
#pragma once

#include "protocol/cluster/membership.hpp"
#include "simulator/attempt_checker.hpp"
#include "simulator/model_recorder.hpp"
#include "simulator/node_attempts.hpp"

namespace tidelock::simulator {

class ModelAttempts final : public NodeAttempts, protocol::AttemptScheduler {
 public:
  ModelAttempts(Simulation& simulation, Node& node);

  const WorldScript& script_of(WorldId world) override { return story_of(world).script; }
  void start_ranks(WorldId world) override;
  void tick() override;
  void job_ended(const protocol::Verdict& verdict) const override;

 private:
  using Offers = std::vector<protocol::MachineOffer>;

  protocol::AttemptScheduler& scheduler() override { return *this; }
  bool has_check() const override;
  void begin_attempt(WorldId world) override;
  void end_attempt(WorldId world) override { running_.erase(world); }
  void run_step(WorldId world, protocol::AttemptStep step) override;
  void warn_attempt(WorldId world, protocol::AttemptCause cause) override;
  void kill_attempt(WorldId world, protocol::AttemptCause /*cause*/) override {
    running_.at(world).is_killed = true;
  }

  void started(const protocol::AttemptStart& start) override;
  void ended(protocol::AttemptId id, const protocol::AttemptResult& result) override;
  void set_leading(bool leading) override;
  std::vector<protocol::AttemptStart> next(const Offers& offers) override;
  std::optional<Ending> ending(const Offers& offers) override;

  AttemptStory& story_of(WorldId world);
  void note_drains();

  struct Running {
    Time out_of_time_at = kForever;
    bool is_killed = false;
  };

  Simulation& simulation_;
  Node& node_;
  ModelRecorder recorder_;
  protocol::ensemble::Scheduler real_;
  std::map<WorldId, Running> running_;
  std::map<SlotId, WorldId> last_in_slot_;
};

}  // namespace tidelock::simulator
