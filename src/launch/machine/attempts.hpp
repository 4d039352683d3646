// Runs the steps of an ensemble's attempts on one machine, and decides when one must be stopped.
#pragma once

#include "launch/machine/attempt_spec.hpp"
#include "launch/machine/attempt_strays.hpp"
#include "launch/machine/rank_processes.hpp"

namespace tidelock::launch {

class Attempts final : public protocol::AttemptHost {
 public:
  struct Handlers {
    std::function<void(int change)> counted;  // the attempts that run here
    std::function<void()> terminated;         // the engine's process has had SIGTERM
  };

  Attempts(std::shared_ptr<const LaterRanks> machine, MachineId self, RankProcesses& ranks,
           std::unique_ptr<EnsembleShare> share, Handlers handlers);

  void start(engine::Engine& engine, int lifeline);
  void tick();
  // The agent has had SIGTERM, and waits to see whether the ranks get it too.
  void expect_close();
  // The time limit may leave more than --grace for the last saves.
  void allow(Time to_save) { grace_ = std::max(grace_, to_save); }
  // They have had it, or the agent has it sent. So those on other machines must get it.
  void close();
  // The ranks get a signal on which a model may save, and exit with 0 before it has finished.
  void note_signal(int signal);

  std::function<RankSpec()> specify_rank(Rank rank) const;
  void rank_not_started(Rank rank, const std::string& why);
  // With 0 at its end, before the engine is told: one that exits with 0 on SIGTERM has not
  // finished.
  void rank_moved(Rank rank, pid_t pid);
  // For a child that is no rank.
  void child_ended(const EndedChild& child);

 private:
  struct Attempt {
    std::shared_ptr<const AttemptSpec> spec;
    Time began{};
    std::shared_ptr<std::atomic<bool>> is_killed = std::make_shared<std::atomic<bool>>();
    std::optional<protocol::AttemptStep> step;
    pid_t command = 0;
    std::optional<Time> dismiss_at;
    std::optional<Time> doom_at;
    bool is_spared = false;               // it gets no SIGTERM, since it makes State or Queue calls
    std::optional<Time> give_up_step_at;  // once it is killed, in case the file system hangs
    Time judge_at{};                      // a SIGTERM until then may explain its last end
    std::optional<protocol::Verdict> verdict;  // of its step, which waits for that
    AttemptStrays strays;
    bool leaves_slow = false;
    bool had_warning_signal = false;
  };

  protocol::AttemptScheduler& scheduler() override { return *share_; }
  bool has_check() const override { return !options_.check.empty(); }
  void begin_attempt(WorldId world) override;
  void end_attempt(WorldId world) override;
  void run_step(WorldId world, protocol::AttemptStep step) override;
  void warn_attempt(WorldId world, protocol::AttemptCause cause) override;
  void kill_attempt(WorldId world, protocol::AttemptCause cause) override;

  // Runs `task` on the attempt's thread, and `then` on this one. An exception fails the step.
  // `has_waited` says that the task fails only once the folder has had time to recover.
  void in_thread(WorldId world, std::function<void(const AttemptSpec&)> task,
                 std::function<void()> then, bool has_waited = false);
  void blame_machine(WorldId world, protocol::AttemptCause cause, const std::string& why,
                     bool has_waited);
  void process_ended(Attempt& attempt);
  void conclude_step(WorldId world, const protocol::Verdict& verdict);
  void end_step(WorldId world, const protocol::Verdict& verdict);
  void start_command(WorldId world);
  void read_reports();
  void command_ended(WorldId world, int wait_status);
  bool may_have_had_signal(const Attempt& attempt) const;
  bool has_saved(WorldId world, const Attempt& attempt) const;
  void advance_clock();
  void watch(WorldId world, const Attempt& attempt);
  void watch_stalls();

  const std::shared_ptr<const LaterRanks> machine_;
  const EnsemblePlan& options_;
  const MachineId self_;
  Time grace_ = from_seconds(machine_->plan.limits.grace_s);
  RankProcesses& ranks_;
  const std::unique_ptr<EnsembleShare> share_;
  const Handlers handlers_;
  engine::Engine* engine_ = nullptr;
  RunningClock clock_{read_clock, 1s};
  const std::shared_ptr<Errands> errands_ = std::make_shared<Errands>();
  std::map<WorldId, Attempt> attempts_;
  std::optional<Signals> signals_;
  Fd reports_;
  std::optional<RankStarter> starter_;  // of commands, each under its attempt's first rank
  Time woke_at_{};
  Time next_watch_{};
  std::optional<Time> blamed_at_;  // unless an attempt has since run its course here
  bool had_sigterm_ = false;       // this process itself, and so perhaps all of the host's
  bool expects_close_ = false;
  bool is_closed_ = false;
};

}  // namespace tidelock::launch
