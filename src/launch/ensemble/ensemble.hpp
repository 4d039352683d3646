// One machine's part in a run of `tidelock ensemble`. It joins the scheduler to the folder, and
// tells the user what becomes of the members.
#pragma once

#include "base/clock.hpp"
#include "base/running_clock.hpp"
#include "launch/ensemble/folder_watch.hpp"
#include "launch/ensemble/recorder.hpp"
#include "launch/folder/folder_claim.hpp"
#include "launch/link/json.hpp"
#include "launch/machine/ensemble_share.hpp"
#include "launch/machine/live_survey.hpp"
#include "protocol/checkpoint/disk.hpp"
#include "protocol/ensemble/scheduler.hpp"

namespace tidelock::launch {

ensemble::Model model_of(const Plan& plan);
// Whether a folder's last run lives. Where no lock shows that, a killed run seems to for 3 minutes.
bool is_running(const std::string& folder, const ensemble::Run& last);

class Ensemble final : public EnsembleShare, ensemble::Scheduler::Host {
 public:
  static constexpr const char* kLastWrites = "last_writes";  // the leader's question

  // These two may block, and throw a message for the user. The roll call comes between them.
  Ensemble(const Plan& plan, MachineId self, const Say& say);
  protocol::checkpoint::Disk& begin();
  void start(engine::Engine& engine) { last_writes_.emplace(plan_, self_, engine, kLastWrites); }

  void started(const protocol::AttemptStart& start) override {
    disk_->closing = false;
    if (last_writes_) last_writes_->abandon();
    scheduler_->started(start);
  }
  void ended(protocol::AttemptId id, const protocol::AttemptResult& result) override;
  void set_leading(bool leading) override { scheduler_->set_leading(leading); }
  std::vector<protocol::AttemptStart> next(
      const std::vector<protocol::MachineOffer>& offers) override {
    return scheduler_->next(offers);
  }
  std::optional<Ending> ending(const std::vector<protocol::MachineOffer>& offers) override;
  AttemptSetup setup(protocol::AttemptId id) override;
  std::string member_name(std::uint32_t member) const {
    return scheduler_->history().members.at(member).name;
  }

  const ensemble::History& history() const { return scheduler_->history(); }
  const ensemble::Holds& holds() const override { return holds_; }
  // member_orders.cpp has these three.
  Json take_order(const Json& request, engine::Engine& engine);
  void member_ordered(std::uint32_t member, std::uint32_t order) override;
  Strings held_members() const;

  // An answer, which comes once, must end the job at once.
  std::optional<Ending> tick(Time now);
  // Logs those of the job's events that are about machines, and adds its own.
  void exchange_events(Json& records);
  // The engine has ended. Adds the run's status and its last words to the machine's outcome.
  // `was_concluded` says that the leader ended the run, and no abort did.
  void finish(Json& outcome, bool was_concluded);
  FolderClaim& claim() { return claim_; }
  // For another host's FolderWatch. Begins a write and a sync, and returns how many syncs are done.
  std::uint64_t try_folder();
  // The run is about to end. Says how far this machine is with what the members have saved.
  Json write_last_saves();

 private:
  static constexpr const char* kUnwrittenReason = "a mirrored window or queue could not be written";

  ensemble::Date date() const override;
  std::string machine_name(MachineId machine) const override {
    return machine < plan_.hosts.size() ? plan_.hosts[machine].name : "";  // it is being added
  }
  bool is_held(std::uint32_t member) const override { return holds_.is_held(member); }
  void record_all(const ensemble::History& history) override { recorder_->record_all(history); }
  void record(const ensemble::Member& member) override;
  bool has_recorded_all() const override { return recorder_->is_idle(); }
  std::string folder_trouble() const override { return recorder_->trouble(); }

  // member_checkpoints.cpp has these three.
  protocol::checkpoint::Disk& start_disk();
  void retire_checkpoints(std::uint32_t index);
  std::optional<Ending> after_last_writes(const Ending& ending);

  void begin_run(std::uint32_t number);
  void tell_of_failures();
  void watch_folder();
  void log_run(std::optional<int> status);
  Json& add_event(std::string_view event, const std::string& text);

  const Plan& plan_;
  const MachineId self_;
  RealFileTree* files_;  // these four last as long as the process
  StateFolder* folder_ = nullptr;
  Recorder* recorder_ = nullptr;
  protocol::checkpoint::Disk* disk_ = nullptr;
  FolderClaim claim_;
  std::optional<LiveSurvey> last_writes_;
  std::optional<ensemble::Scheduler> scheduler_;
  ensemble::Holds holds_;
  RunningClock clock_{read_clock, 1s};
  FolderWatch watch_{plan_, self_};
  // Attempts that succeeded here. The leader has until the look after next to record them.
  std::vector<MemberAttempt> done_lately_;
  std::vector<MemberAttempt> done_earlier_;
  Time look_at_{};
  Time untroubled_at_{};
  bool is_leaving_ = false;
  Json events_ = Json::array();
  std::string progress_told_;
  bool has_trouble_ = false;
  bool has_given_up_ = false;
  Time progress_at_{};
  Time confirm_at_{};
  Time log_run_at_{};
};

}  // namespace tidelock::launch
