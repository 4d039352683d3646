// Runs the attempts of a job's teams on one machine, and decides when one must be stopped.
#pragma once

#include "launch/machine/event_recorder.hpp"
#include "launch/machine/later_ranks.hpp"
#include "launch/machine/rank_processes.hpp"
#include "launch/machine/team_remains.hpp"
#include "launch/system/errands.hpp"
#include "protocol/ensemble/scheduler.hpp"

namespace tidelock::launch {

class TeamAttempts final : public protocol::AttemptHost, protocol::ensemble::Scheduler::Host {
 public:
  struct Handlers {
    std::function<void()> terminated;  // the engine's process has had SIGTERM
    // output_is_safe() must follow, once all that these ranks have printed has been written.
    std::function<void(WorldId, Rank first, Rank end)> secure_output;
  };

  // `first` are this machine's ranks of the first attempts.
  TeamAttempts(std::shared_ptr<const LaterRanks> machine, MachineId self,
               std::vector<RankSpec> first, RankProcesses& ranks, EventRecorder& events,
               Handlers handlers);

  void start(engine::Engine& engine);
  void tick();
  const protocol::ensemble::History& history() const { return scheduler_.history(); }
  // The agent has had SIGTERM. That is for this host alone, unless stop() follows.
  void expect_close();
  // It is time for the ranks to have it too, unless `signalled` says that they have. Teams that
  // are saving in order to move are spared.
  void close(bool signalled);
  // The whole job has had it.
  void stop();
  bool is_closing() const { return drain_at_.has_value(); }
  bool is_stopped() const { return is_stopped_; }

  std::function<RankSpec()> specify_rank(Rank rank);
  // Before the engine is told: one that exits with 0 on SIGTERM has not finished.
  void rank_ended(Rank rank);
  // For a child that is no rank. Returns whether the agent need not judge it.
  bool child_ended(const EndedChild& child);
  void output_is_safe(WorldId world);
  void output_was_held_up(Time time);

 private:
  struct Attempt {
    TeamRemains remains;
    Time looked_at{};
    Time judge_at{};  // a SIGTERM until then may explain its last end
    std::optional<Time> dismiss_at;
    bool awaits_judgement = false;
    bool secures_output = false;
    bool is_output_safe = false;
    bool is_killed = false;
    bool is_struck = false;  // and so will start again
  };

  protocol::AttemptScheduler& scheduler() override { return scheduler_; }
  bool has_check() const override { return false; }
  void begin_attempt(WorldId world) override;
  void end_attempt(WorldId world) override;
  void run_step(WorldId world, protocol::AttemptStep step) override;
  void warn_attempt(WorldId world, protocol::AttemptCause cause) override;
  void kill_attempt(WorldId world, protocol::AttemptCause cause) override;
  void team_started(WorldId world) override;
  void team_ended(WorldId world, const protocol::AttemptResult& result) override;
  void team_waits(std::uint32_t team) override;

  protocol::ensemble::Date date() const override { return clock_.running() / 1ms; }
  std::string machine_name(MachineId machine) const override;

  ProcessMark mark_of_rank(Rank rank) const;
  void judge(WorldId world);
  bool awaits_remains(WorldId world, Attempt& attempt);
  void leave_steps_to_job(WorldId world);
  bool is_to_stop(WorldId world) const;
  void note_signal(WorldId world);
  void watch_pauses();
  void doom_strays(WorldId world);
  void kill_strays();

  const std::shared_ptr<const LaterRanks> machine_;
  const MachineId self_;
  RankProcesses& ranks_;
  EventRecorder& events_;
  const Handlers handlers_;
  engine::Engine* engine_ = nullptr;
  RunningClock clock_{read_clock, 1s};
  protocol::ensemble::Scheduler scheduler_;
  Errands errands_;
  std::optional<Signals> signals_;
  std::map<Rank, RankSpec> first_;  // until they start
  std::map<WorldId, Attempt> attempts_;
  ProcessMarks strays_;       // of killed attempts, whose other processes are yet to be killed
  ProcessMarks left_to_job_;  // of done teams, whose steps the agent judges
  std::optional<Time> drain_at_;
  Time next_watch_{};
  TeamRemains::Outlook job_outlook_ = TeamRemains::Outlook::kRanksRun;  // for those that may pass
  bool had_sigterm_ = false;  // this process itself, and so perhaps all of the host's
  bool is_closed_ = false;
  bool are_ranks_signalled_ = false;
  bool is_stopped_ = false;
};

}  // namespace tidelock::launch
