// The agent's child: one machine's engine, which leads the process group of the machine.
#pragma once

#include "launch/agent/engine_minder.hpp"
#include "launch/agent/term_witness.hpp"
#include "launch/link/channel.hpp"
#include "launch/link/pulse.hpp"
#include "launch/machine/supervisor.hpp"

namespace tidelock::launch {

class EngineProcess {
 public:
  // `on_message` gets those of the supervisor's messages that are not handled here.
  EngineProcess(const Plan& plan, MachineParts parts, engine::Poller& poller,
                const RunningClock& clock,
                std::function<void(const std::string&, const Json&)> on_message);

  // The engine, or one of the helpers.
  bool is_own(pid_t child) const;
  void child_changed(pid_t pid, int wait_status);
  void tick();

  // Asks the engine to end the whole job, and kills the machine if that takes too long.
  void abort_job(const Json& verdict);
  // The job has ended elsewhere, so the machine gets only a moment to end by itself.
  void finish();
  // The ranks get SIGTERM and time to save their work. If `ends_job`, the job ends with `verdict`
  // in any case. Otherwise only this share is evicted. A machine that has stopped is
  // resumed if it is known to be a member still, and otherwise killed.
  void warn(const Json& verdict, bool is_member, bool ends_job, Time time_to_save);
  // This host has had SIGTERM. The ranks are sent one unless they have had it too. The machine
  // ends once its ranks and its copies have gone, or when their time is up.
  void evict();
  void tell(std::string_view type, Json message) { channel_->send(type, std::move(message)); }
  void signal_ranks(int signal);
  void answer_addition(const Json& answer) { channel_->send("added", answer); }
  // Kills the machine at once, and gives `why` as its outcome.
  void put_down(const std::string& why);
  // The job runs on, but can no longer succeed.
  void note_lost_output() { channel_->send("output_lost"); }
  // A rank's end holds back that of its machine, until the rank's output is accounted for. This is
  // the number of the hold that is in force, or 0.
  std::uint64_t hold() const { return hold_; }
  void release_end(std::uint64_t hold);
  bool last_finalized() const { return last_finalized_; }  // of the rank behind the latest hold
  // Stops or resumes the machine along with the rest of the job. It runs while its ranks save.
  void suspend(bool suspended);

  bool suspended() const { return suspended_; }
  bool stopped() const { return stopped_ && !suspended_; }
  bool ended() const { return ended_; }
  // By the engine's last word. Its children include all that its ranks have left running.
  bool has_ranks() const { return ranks_left_ > 0; }
  bool has_children() const { return has_children_; }
  // Once ended: the engine's own account, or "lost" and why if it gave none. In that case
  // "ordered" is the verdict that it was told to give, if any.
  const Json& outcome() const { return outcome_; }

 private:
  void on_message(const std::string& type, const Json& message);
  void on_exit(int wait_status);
  // Zero if each has its own.
  pid_t group_of_ranks() const { return is_ensemble_ ? 0 : pid_; }
  void signal_machine(int signal) const;
  bool ranks_bear_command() const;
  void follow_command(pid_t rank);
  void resume_to_save(bool is_member, Time patience);
  void pass_on_warning();
  void keep_deadlines();

  const RunningClock& clock_;
  std::function<void(const std::string&, const Json&)> on_message_;
  Time time_to_save_;
  bool is_share_;    // no launcher hears the whole job
  bool has_folder_;  // for checkpoints
  bool is_ensemble_;
  std::int64_t ranks_left_;  // an attempt counts as one more, for the sake of its commands
  std::uint64_t hold_ = 0;
  Fd lifeline_;
  pid_t pid_ = 0;
  std::optional<Channel> channel_;
  std::optional<EngineMinder> minder_;
  Strings command_;  // of the first rank, or the part of that which is its MPI program
  std::optional<TermWitness> witness_;
  std::optional<TermWitness> named_witness_;  // has `command_` among its arguments
  bool running_ = false;                      // the roll call is over
  bool silenced_ = false;                     // by `tidelock fault`
  bool stopped_ = false;
  bool suspended_ = false;
  bool stopped_before_ = false;  // its suspension
  bool ended_ = false;
  bool has_children_ = false;
  bool last_finalized_ = false;
  bool is_needed_ = true;   // even without ranks: it may have saves to write or copies to pass on
  bool passed_on_ = false;  // the SIGTERM of a warning or an eviction
  std::optional<Time> ranks_signalled_at_;
  std::optional<Time> warned_at_;
  std::optional<Time> evicted_at_;
  Json warning_;
  bool warning_ends_job_ = false;
  Json ordered_;
  std::optional<Time> run_by_;  // or be killed
  std::optional<Time> kill_at_;
  std::optional<Time> resume_at_;
  Json outcome_;
};

}  // namespace tidelock::launch
