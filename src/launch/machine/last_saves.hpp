// One machine's part in saving a job's state before SIGTERM or the time limit ends it. Ranks that
// make State or Queue calls are spared the signal, and are asked to save. The launcher ends the job
// once every machine has said that all is on disk.
//
// Where each host has its own launcher, none knows whether its SIGTERM is the job's. The first live
// machine then finds that out, and ends the job. See journal/last-saves.md.
#pragma once

#include "launch/link/channel.hpp"
#include "launch/machine/event_recorder.hpp"
#include "launch/machine/live_survey.hpp"
#include "launch/machine/rank_processes.hpp"
#include "protocol/checkpoint/pacer.hpp"

namespace tidelock::launch {

// Those of the ranks that have not finalized.
std::vector<protocol::checkpoint::Pacer::Debt> saves_owed(engine::Engine& engine);

class LastSaves {
 public:
  static constexpr const char* kQuestion = "last_saves";

  LastSaves(const Plan& plan, MachineId self, engine::Engine& engine,
            protocol::checkpoint::Disk& disk, RankProcesses& ranks, Channel& agent,
            EventRecorder& events)
      : plan_(plan),
        engine_(engine),
        disk_(disk),
        ranks_(ranks),
        agent_(agent),
        events_(events),
        survey_(plan, self, engine, kQuestion) {}

  // Both come before the ranks are warned. The first is for SIGTERM to this host, which the others
  // may or may not have had.
  void warn_host();
  void end_job(const Json& verdict);
  void tick(Time now);
  // To the first live machine.
  Json answer(const Json& question);
  // At the end, when the engine has gone.
  void name_unwritten() const;

 private:
  void begin();
  void look();
  void lead();
  void leave_alone();

  const Plan& plan_;
  engine::Engine& engine_;
  protocol::checkpoint::Disk& disk_;
  RankProcesses& ranks_;
  Channel& agent_;
  EventRecorder& events_;
  LiveSurvey survey_;
  std::optional<Time> warned_at_;  // the host
  Json verdict_;                   // once the whole job is known to end
  Json told_;                      // to the launcher
  bool has_begun_ = false;
  bool has_savers_ = false;
  bool is_saved_ = false;
  Time next_look_{};
  std::set<std::string> unwritten_;  // whose last saves are still owed
};

}  // namespace tidelock::launch
