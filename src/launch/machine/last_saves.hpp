// One machine's part in a stop, which protocol::cluster::Stop decides. A world in which some rank
// makes State or Queue calls is spared SIGTERM, and is asked to save. See journal/one-stop.md.
#pragma once

#include "launch/link/channel.hpp"
#include "launch/machine/event_recorder.hpp"
#include "launch/machine/rank_processes.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::launch {

// Those of the ranks that have not finalized.
std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine);

class LastSaves {
 public:
  // Without a `disk`, all that can be saved is the copies that a host takes along as it leaves.
  LastSaves(const Plan& plan, MachineId self, engine::Engine& engine,
            protocol::checkpoint::Disk* disk, RankProcesses& ranks, Channel& agent,
            EventRecorder& events)
      : plan_(plan),
        self_(self),
        engine_(engine),
        disk_(disk),
        ranks_(ranks),
        agent_(agent),
        events_(events) {}

  // Both come before the ranks are warned. The first is for SIGTERM to this host, which the others
  // may or may not have had.
  void warn_host();
  void end_job(const Json& verdict);
  void tick(Time now);
  // At the end, when the engine has gone.
  void name_unwritten() const;

 private:
  void begin();
  void spare_savers(const protocol::StopState& state);
  void leave_alone();
  void follow_stop(const protocol::StopState& state);
  bool has_done(protocol::StopStage stage);
  bool has_output_to_write();
  void note_unwritten();
  double seconds_to_save();
  void tell_agent(const protocol::StopState& state);

  const Plan& plan_;
  const MachineId self_;
  engine::Engine& engine_;
  protocol::checkpoint::Disk* const disk_;
  RankProcesses& ranks_;
  Channel& agent_;
  EventRecorder& events_;
  Json verdict_;  // once the job stops
  Json told_;     // to the agent
  bool is_warned_ = false;
  bool is_job_ending_ = false;
  bool has_begun_ = false;
  bool spares_any_ = false;
  bool has_aborted_ = false;
  double seconds_to_save_ = 0;
  Time next_look_{};
  std::set<std::string> unwritten_;    // whose last saves are still owed
  std::set<std::string> never_saved_;  // since their worlds came to their end first
};

}  // namespace tidelock::launch
