#include "launch/machine/supervisor.hpp"

#include <sys/epoll.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/clock.hpp"
#include "engine/net/roll_call.hpp"
#include "launch/ensemble/ensemble.hpp"
#include "launch/folder/checkpoint_folder.hpp"
#include "launch/link/time_limit.hpp"
#include "launch/machine/accountant.hpp"
#include "launch/machine/admin_desk.hpp"
#include "launch/machine/attempts.hpp"
#include "launch/machine/event_recorder.hpp"
#include "launch/machine/last_saves.hpp"
#include "launch/machine/later_ranks.hpp"
#include "launch/machine/rank_processes.hpp"
#include "launch/machine/team_attempts.hpp"

namespace tidelock::launch {
namespace {

// An agent that does not keep up costs records, and never the engine's memory.
constexpr std::size_t kMostUnsentBytes = 8 << 20;

// For each planned slot. An empty one is likely to get a rank like the machine's last.
std::vector<Processors> slot_processors(const Plan& plan, const MachineParts& parts) {
  std::vector<Processors> all;
  all.reserve(plan.hosts[parts.self].planned_slots());
  for (const RankSpec& spec : parts.ranks) all.push_back(spec.processors);
  const std::size_t threads = parts.ranks.empty() ? 0 : parts.ranks.back().executable->threads;
  for (std::uint32_t slot = all.size(); slot < plan.hosts[parts.self].planned_slots(); ++slot) {
    all.push_back(parts.binding.value().processors_for(SlotId{slot}, threads));
  }
  return all;
}

// Keeps the engines of stand-ins off each other's processors. Empty if a rank is not bound.
Processors home_among(const std::vector<Processors>& slots) {
  Processors all;
  for (const Processors& each : slots) {
    if (each.empty()) return {};
    all.insert(all.end(), each.begin(), each.end());
  }
  return all.size() > slots.size() || slots.empty() ? all : slots.back();
}

bool returns_errors(const RankSpec& spec) {
  return std::ranges::count(spec.executable->environment,
                            "TIDELOCK_INITIAL_ERRHANDLER=mpi_errors_return") > 0;
}

class MachineSupervisor final : public engine::Supervisor {
 public:
  MachineSupervisor(Plan& plan, MachineParts& parts)
      : plan_(plan),
        self_(parts.self),
        lifeline_(parts.lifeline.get()),
        has_initial_handler_(!plan.has_teams() && std::ranges::any_of(parts.ranks, returns_errors)),
        agent_(poller_, std::move(parts.agent),
               {[this](const auto& type, const auto& message) { on_order(type, message); }}),
        home_(plan.stand_ins ? home_among(slot_processors(plan, parts)) : Processors{}),
        ranks_(
            plan.has_teams() ? std::vector<RankSpec>{} : std::move(parts.ranks),
            {[this](Rank rank, pid_t pid) {
               if (attempts_) attempts_->rank_moved(rank, pid);
               if (teams_ && pid == 0) teams_->rank_ended(rank);
               agent_.send("process", {{"rank", rank}, {"pid", pid}});
               accountant_.rank_moved(rank, pid);
               tell_of_children();
               if (pid == 0) hold_end(rank);
             },
             [this](Rank rank, Halt halt, Time lasted) { events_.rank_halted(rank, halt, lasted); },
             [this](Rank rank, const std::string& why) { cannot_start(rank, why); },
             [this](const EndedChild& child) { other_child_ended(child); }}),
        later_(std::make_shared<LaterRanks>(
            LaterRanks{plan, parts.binding.value(), std::move(parts.pipes)})),
        events_(plan, parts.self) {
    if (!plan.has_teams()) return;
    teams_.emplace(later_, self_, std::move(parts.ranks), ranks_, events_,
                   TeamAttempts::Handlers{
                       [this] { agent_.send("terminated"); },
                       [this](WorldId world, Rank first, Rank end) {
                         agent_.send("secure_output",
                                     {{"world", number_of(world)}, {"first", first}, {"end", end}});
                       }});
  }

  void start(engine::Engine& engine) override {
    engine_ = &engine;
    events_.start(engine.directory());
    accountant_.start(engine, teams_                 ? &teams_->history()
                              : ensemble_ != nullptr ? &ensemble_->history()
                                                     : nullptr);
    last_saves_.emplace(plan_, self_, engine, disk_, ranks_, agent_, events_);
    if (ensemble_ != nullptr) ensemble_->start(engine);
    desk_.emplace(plan_, self_, engine, poller_, ranks_, agent_, ensemble_, accountant_);
    engine.poller().watch(poller_.fd(), EPOLLIN, [this](std::uint32_t) {
      if (poller_.wait(0s)) poller_.dispatch();
    });
    agent_.send("running");
    bind_thread(home_);
    ranks_.prepare(plan_, engine);
    if (attempts_) attempts_->start(engine, lifeline_);
    if (teams_) teams_->start(engine);
  }

  void start_ranks() override {
    if (has_initial_handler_) engine_->note_initial_handler();
    ranks_.start(lifeline_);
  }

  void tick() override {
    const Time now = read_clock();
    accountant_.tick(now);
    ranks_.tick(now);
    if (attempts_) attempts_->tick();
    if (teams_) teams_->tick();
    last_saves_->tick(now);
    desk_->tick(now);
    if (folder_ && events_.is_first_live() && events_.has_majority()) folder_->show_life();
    if (const auto ending = ensemble_ != nullptr ? ensemble_->tick(now) : std::nullopt)
      engine_->abort_job({ending->status, ending->reason});
    send_events();
  }

  void rank_attached(Rank rank, pid_t pid) override {
    ranks_.attached(rank, pid);
    if (engine_->directory().slot_of(rank) == SlotId{0}) agent_.send("attached", {{"pid", pid}});
  }

  void start_later_ranks(const std::vector<Rank>& ranks) override {
    if (ranks.empty()) return;
    std::vector<RankStart> starts;
    starts.reserve(ranks.size());
    for (const Rank rank : ranks) {
      starts.push_back({rank, attempts_ ? attempts_->specify_rank(rank)
                              : teams_  ? teams_->specify_rank(rank)
                                        : specify_later_rank(later_, engine_->directory(), rank)});
    }
    agent_.send("more_ranks", {{"count", ranks.size()}});
    ranks_.start_later(std::move(starts));
  }

  void cannot_start(Rank rank, const std::string& why) override {
    events_.rank_not_started(rank, why);
    if (attempts_) attempts_->rank_not_started(rank, why);
    if (teams_)
      engine_->abort_world(engine_->directory().world_of(rank), {protocol::kUnrunnableStatus, why});
  }
  void kill_rank(Rank rank) override { ranks_.kill_rank(rank); }
  void world_started(WorldId world) override {
    accountant_.world_started(world);
    events_.world_started(world);
    send_events();  // before its ranks can do anything
  }
  void world_ended(WorldId world) override {
    accountant_.world_ended(world);
    events_.world_ended(world);
    const WorldEntry& entry = engine_->directory().world(world);
    if (plan_.has_attempts()) ranks_.forget_ended(entry.first, entry.end);
  }
  void job_failed(const protocol::Verdict& flaw) override {
    agent_.send("flaw", {{"status", flaw.status}, {"reason", flaw.reason}});
  }
  void dismiss_ranks() override { ranks_.dismiss_for_good(); }

  void machine_changed(MachineId machine, protocol::MachineState state) override {
    accountant_.machine_changed(machine, state);
    events_.machine_changed(machine, state, read_clock());
    if (is_final(state)) agent_.send("gone", {{"machine", machine}});
  }

  void health_changed(MachineId machine, const protocol::MachineHealth& health) override {
    events_.health_changed(machine, health, read_clock());
  }

  void machine_added(MachineId machine, std::uint64_t token) override {
    const MachineEntry& entry = engine_->directory().machine(machine);
    Host& host = plan_.hosts.emplace_back();
    host.name = entry.name;
    host.address = entry.address;
    host.slots = entry.slots;
    host.failure_domain = entry.domain;
    host.added_as = machine;
    agent_.send("machine_added", {{"host", host}});
    events_.machine_added();
    desk_->machine_added(machine, token);
  }

  void machine_joined(MachineId machine) override {
    events_.machine_joined(machine);
    if (machine != self_) return;
    agent_.send("joined", {{"machine", self_}});
    send_events();
  }

  void admission_refused(std::uint64_t token, const std::string& why) override {
    desk_->admission_refused(token, why);
  }

  void link_stuck(MachineId machine, const std::string& seen) override {
    events_.link_stuck(machine, seen);
  }

  void rank_failed(const protocol::RankEnd& end) override {
    if (!is_out_of_time_ || signal_behind(end.wait_status) != SIGTERM) events_.rank_failed(end);
  }
  void rank_aborted(Rank rank, const protocol::Verdict& verdict) override {
    events_.rank_aborted(rank, verdict);
  }

  void lock_event(const protocol::LockEvent& event) override { events_.lock_event(event); }
  void checkpoint_event(const protocol::CheckpointEvent& event) override {
    if (event.left_unwritten && ensemble_ != nullptr) disk_->gave_up = true;
    events_.checkpoint_event(event);
  }
  void admin_connected(Fd connection) override { desk_->admit(std::move(connection)); }

  // Null if the job has none.
  FolderClaim* claim_folder() {
    const Say say = [this](const std::string& text) {
      events_.checkpoint_event({.trouble = text});
      send_events();
    };
    if (!plan_.checkpoint_dir.empty()) folder_.emplace(plan_, self_, say);
    if (plan_.is_ensemble()) join_ensemble(std::make_unique<Ensemble>(plan_, self_, say));
    return folder_ ? &folder_->claim() : ensemble_ != nullptr ? &ensemble_->claim() : nullptr;
  }
  void join_ensemble(std::unique_ptr<Ensemble> share) {
    ensemble_ = share.get();
    attempts_.emplace(later_, self_, ranks_, std::move(share),
                      Attempts::Handlers{[this](int change) {
                                           agent_.send("more_ranks", {{"count", change}});
                                         },
                                         [this] { agent_.send("terminated"); }});
  }
  protocol::AttemptHost* begin_attempts() {
    if (teams_) return &*teams_;
    return attempts_ ? &*attempts_ : nullptr;
  }
  protocol::checkpoint::Disk* start_disk() {
    if (ensemble_ != nullptr) return disk_ = &ensemble_->begin();
    return disk_ = folder_ ? &folder_->start_disk() : nullptr;
  }

  void finish(const protocol::Verdict& verdict) {
    accountant_.finish();
    send_events();
    Json outcome = events_.outcome(verdict);
    if (plan_.has_attempts() && outcome.at("expelled") && !outcome.at("retired"))
      outcome["status"] = protocol::kUnfinishedStatus;
    if (verdict.is_whole && disk_ != nullptr) outcome["is_whole"] = true;
    const bool has_written_all = ensemble_ != nullptr ? verdict.all_ended : verdict.is_whole;
    // One that has retired has passed its saves on.
    if (!has_written_all && !outcome.at("retired")) last_saves_->name_unwritten();
    if (disk_ != nullptr && outcome.at("majority")) tell_of_unwritten();
    if (teams_) outcome["was_told_to_end"] = teams_->is_closing();
    if (ensemble_ != nullptr) ensemble_->finish(outcome, verdict.all_ended);
    send_events();
    if (disk_ != nullptr && verdict.status == 0 && !outcome.at("expelled") &&
        has_lost_saves(*disk_)) {
      outcome["flaw"] = {
          {"status", 1},
          {"ensemble_status", 1},
          {"reason",
           given_path(plan_) +
               " no longer has the last save of a checkpoint, mirrored window or queue; the folder "
               "was replaced or changed after that was written"}};
    }
    if (folder_ && outcome.at("majority") && outcome.at("first_live")) folder_->release();
    desk_->tell_waiters({{"outcome", outcome}});
    agent_.send("ranks_ended", {{"well", ranks_.have_all_ended_well() && !attempts_},
                                {"had_sigterm", is_pending(SIGTERM)}});
    tell_last("outcome", std::move(outcome));
    ranks_.terminate();
  }

  void tell_of_unwritten() {
    const auto names = disk_->unwritten.list();
    for (const bool is_mirror : {false, true}) {
      const auto is_such = [&](const auto& each) { return each.is_mirror == is_mirror; };
      if (std::ranges::none_of(names, is_such)) continue;
      const std::string what =
          is_mirror ? "write to a mirrored window or queue" : "save of a checkpoint";
      events_.checkpoint_event({.trouble = "the job ended before the last " + what +
                                           " was known to be in " + given_path(plan_)});
    }
  }

  void tell_last(std::string_view type, Json message) {
    engine_ = nullptr;
    desk_.reset();
    agent_.send(type, std::move(message));
    while (agent_.unsent_bytes() > 0) {
      if (poller_.wait(1s)) poller_.dispatch();
    }
  }

 private:
  void on_order(const std::string& type, const Json& message) {
    if (engine_ == nullptr) return;
    if (type == "abort") engine_->abort_job({message.at("status"), message.at("reason")});
    if (type == "close_slots" || type == "warn") last_saves_->warn_host();
    if (attempts_ && type == "close_slots") attempts_->expect_close();
    if (attempts_ && type == "warn") attempts_->close();
    if (teams_ && type == "close_slots") teams_->expect_close();
    if (teams_ && type == "warn") teams_->close(message.at("signalled"));
    if (teams_ && type == "job_ending") teams_->stop();
    if (type == "warn" && (!teams_ || teams_->is_stopped() || message.at("signalled")))
      ranks_.warn(message.at("signalled"));
    if (attempts_ && type == "job_ending") attempts_->allow(from_seconds(message.at("seconds")));
    if (type == "job_ending") prepare_for_end(message.at("verdict"));
    if (teams_ && type == "output_safe") teams_->output_is_safe(message.at("world"));
    if (teams_ && type == "output_held_up")
      teams_->output_was_held_up(from_seconds(message.at("seconds")));
    if (type == "added") desk_->take_result(message);
    if (type == "close_slots") engine_->close_slots();
    if (type == "output_lost" && !attempts_) engine_->note_lost_output();
    if (type == "release_end" && message.at("hold") == holds_) engine_->release_end();
    if (attempts_ && type == "signal") attempts_->note_signal(message.at("signal"));
    if (type == "signal") ranks_.signal_all(message.at("signal"));
  }

  // A job that is complete has nothing to save, and only stays for the sake of silent machines.
  void prepare_for_end(const Json& verdict) {
    ranks_.note_job_ending();
    last_saves_->end_job(verdict);
    is_out_of_time_ = verdict.at("status") == kTimeLimitStatus;
    if (is_out_of_time_ && !engine_->is_job_running())
      engine_->abort_job({kTimeLimitStatus, verdict.at("reason")});
  }

  // A launcher on this host cannot be cut from it, and an attempt sees to its own output.
  void hold_end(Rank rank) {
    if (plan_.hosts[self_].local || plan_.has_attempts()) return;
    engine_->hold_end();
    agent_.send("end_held", {{"hold", ++holds_}, {"finalized", engine_->rank_finalized(rank)}});
  }

  void other_child_ended(const EndedChild& child) {
    if (attempts_) {
      attempts_->child_ended(child);
    } else if (!teams_ || !teams_->child_ended(child)) {
      agent_.send("leftover_ended",
                  {{"pid", child.pid}, {"status", child.wait_status}, {"name", child.name}});
    }
    tell_of_children();
  }

  void tell_of_children() {
    if (const bool any = has_children(); std::exchange(has_children_, any) != any)
      agent_.send("children", {{"any", any}});
  }

  void send_events() {
    Json records = events_.take();
    accountant_.take_records(records);
    if (ensemble_ != nullptr) ensemble_->exchange_events(records);
    if (records.empty() || agent_.unsent_bytes() > kMostUnsentBytes) return;
    agent_.send("events", {{"records", std::move(records)}});
  }

  Plan& plan_;
  MachineId self_;
  int lifeline_;
  bool has_initial_handler_;
  bool has_children_ = false;
  bool is_out_of_time_ = false;  // so the ranks that die of SIGTERM are no news
  std::uint64_t holds_ = 0;
  engine::Poller poller_;  // for the channels, which outlive the engine
  engine::Engine* engine_ = nullptr;
  Channel agent_;
  Processors home_;
  RankProcesses ranks_;
  std::shared_ptr<const LaterRanks> later_;
  EventRecorder events_;
  Accountant accountant_{plan_, self_};
  std::optional<AdminDesk> desk_;
  std::optional<Attempts> attempts_;
  std::optional<TeamAttempts> teams_;
  std::optional<CheckpointFolder> folder_;
  std::optional<LastSaves> last_saves_;
  Ensemble* ensemble_ = nullptr;  // attempts_ owns it
  protocol::checkpoint::Disk* disk_ = nullptr;
};

std::size_t count_host_processes(const Plan& plan, MachineId self) {
  std::size_t engines = 0;
  std::size_t slots = 0;
  for (MachineId machine = 0; machine < plan.hosts.size(); ++machine) {
    if (!plan.share_host(machine, self)) continue;
    ++engines;
    slots += plan.hosts[machine].planned_slots();
  }
  return engines + (plan.is_ensemble() ? slots : std::min(slots, plan.machine_of.size()));
}

}  // namespace

std::vector<int> MachineParts::descriptors() const {
  std::vector<int> all{port.listener.get(), port.datagrams.get(), agent.get(), lifeline.get(),
                       pipes.get()};
  for (const RankSpec& spec : ranks) {
    all.insert(all.end(), {spec.input.get(), spec.output.get(), spec.errors.get()});
  }
  return all;
}

void run_machine(Plan plan, MachineParts parts) {
  prctl(PR_SET_NAME, "tidelock-engine");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  unblock_all_signals();
  block_outside_signals();
  leave_terminal();  // or one process that reads it would stop the whole group
  // A wrapper script's children would not die with their parent.
  kill_own_group_on_hangup(parts.lifeline);
  occupy_descriptors_below(10);  // a script's redirections use those
  dup2(open_null().get(), STDIN_FILENO);

  std::vector<Processors> rank_processors = slot_processors(plan, parts);
  MachineSupervisor supervisor(plan, parts);
  try {
    const Job job = plan.job();
    engine::Launch launch{plan.commands + plan.checkpoint_dir, plan.scheduler_job};
    if (FolderClaim* claim = supervisor.claim_folder()) {
      launch.run = claim->run();
      launch.check_run = std::bind_front(&FolderClaim::find_run, claim);
      if (parts.welcome) claim->find_run(parts.run);
    }
    engine::Setup setup{
        .job = job,
        .self = parts.self,
        .session = parts.welcome
                       ? engine::Session{parts.run, plan.key}
                       : engine::roll_call(parts.port.datagrams.get(), job, parts.self, plan.key,
                                           from_seconds(plan.limits.start_timeout_s), launch),
        .listener = std::move(parts.port.listener),
        .datagrams = std::move(parts.port.datagrams),
        .host_processes = count_host_processes(plan, parts.self),
        .rank_processors = std::move(rank_processors),
        .disk = supervisor.start_disk(),
        .welcome = std::move(parts.welcome),
        .attempts = supervisor.begin_attempts()};
    supervisor.finish(engine::run(std::move(setup), supervisor));
  } catch (const std::exception& error) {
    supervisor.tell_last("error", {{"reason", error.what()}});
  }
}

}  // namespace tidelock::launch
