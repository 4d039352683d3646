#include "launch/agent/agent.hpp"

#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <csignal>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/agent/admission.hpp"
#include "launch/agent/engine_process.hpp"
#include "launch/agent/late_programs.hpp"
#include "launch/agent/leftover_judge.hpp"
#include "launch/agent/leftovers.hpp"
#include "launch/agent/other_shares.hpp"
#include "launch/agent/rank_streams.hpp"
#include "launch/agent/team_output.hpp"
#include "launch/agent/uplink.hpp"
#include "launch/folder/folder_claim.hpp"
#include "launch/link/job_end_probe.hpp"
#include "launch/link/output_state.hpp"
#include "launch/link/pbs.hpp"
#include "launch/link/time_limit.hpp"
#include "launch/machine/event_recorder.hpp"
#include "launch/plan/host_identity.hpp"
#include "launch/plan/ip_version.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/watch/registry.hpp"
#include "launch/watch/words.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kTurn = 100ms;
// The most that leftovers get after a job that failed, and filters once the rest has been killed.
constexpr Time kShortLinger = 2s;
constexpr Time kJoinWithin = 8s;  // from the start of a new machine's engine

void take_on(const Inheritance& inheritance) {
  umask(inheritance.umask);
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  // Never lower, since sites raise it on their compute hosts alone.
  stack.rlim_cur = std::clamp<rlim_t>(inheritance.stack_bytes, stack.rlim_cur, stack.rlim_max);
  setrlimit(RLIMIT_STACK, &stack);
}

class Agent {
 public:
  Agent(Plan plan, MachineId self, Fd launcher)
      : plan_(std::move(plan)),
        self_(self),
        signals_(poller_, {SIGCHLD, SIGTERM, SIGINT}, [this](int signal) { on_signal(signal); }),
        uplink_(plan_, self, poller_, clock_, std::move(launcher),
                {[this](const auto& type, const auto& message) { on_order(type, message); },
                 [this] { repeat_state(); },
                 [this](const std::string& why) { on_launcher_gone(why); }}),
        job_end_(plan_, poller_),
        others_(plan_, poller_) {
    if (!stands_for_step()) return;
    step_signals_.emplace(poller_,
                          std::initializer_list<int>{SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGALRM,
                                                     SIGURG, SIGXCPU, SIGTSTP, SIGCONT},
                          [this](int signal) { on_steps_signal(signal); });
  }

  int run() {
    try {
      prepare();
      while (!told_to_start_ && !called_off_ && uplink_.may_answer()) turn();
      if (told_to_start_ && !called_off_) {
        start();
        serve();
      }
    } catch (const UserError& error) {
      give_up(error.what(), error.status);
    } catch (const std::system_error& error) {
      const bool crowded = error.code() == std::errc::too_many_files_open;
      give_up(formatted("{}{}", error.what(), crowded ? "; raise ulimit -Hn" : ""), 1);
    }
    kill_descendants();
    if (engine_ || heard_launcher_) return 0;
    throw UserError(formatted("cannot call the launcher at {}: {}",
                              to_string(plan_.remote.launcher), launcher_trouble_));
  }

 private:
  void prepare() {
    // An engine that ran out later could only fall silent. Beside its links it has a lifeline or a
    // dial to each machine, and each rank starts with both ends of two pipes. An attempt has a
    // thread, files and commands too.
    const std::size_t links = protocol::data::Links::most_per_peer(Directory(plan_.job()));
    const std::size_t ranks = plan_.hosts[self_].planned_slots();
    require_descriptors((links + 1) * plan_.first_hosts() + (plan_.is_ensemble() ? 14 : 4) * ranks,
                        formatted("{} with {} here", counted(plan_.first_hosts(), "machine"),
                                  counted(ranks, "rank")));
    if (!plan_.inherits_surroundings(self_) && !plan_.remote.by_srun) take_on(plan_.inheritance);
    if (!joining_) refuse_second_name(plan_, self_);
    Address address = plan_.hosts[self_].address;
    if (!plan_.interface.empty() && !plan_.on_loopback()) {
      address.ip = interface_address(plan_.interface, family_of(plan_));
    }
    parts_.self = self_;
    parts_.ranks = specify_first_ranks(plan_, parts_.binding.emplace(plan_, self_), self_);
    late_programs_.emplace(parts_.ranks, poller_);
    // The machine that a host was before may still hold its port.
    const std::uint16_t usual_port = plan_.stand_ins ? 0 : kDefaultPort;
    const std::uint16_t search_from = joining_ ? std::exchange(address.port, 0) : usual_port;
    parts_.port = bind_engine_port({listening_ip(plan_, address.ip), address.port}, search_from);
    address.port = local_address(parts_.port.listener.get()).port;
    const auto output = [this](Rank rank, int stream, std::string text) {
      printed_ = true;
      uplink_.publish("output", {{"rank", rank}, {"stream", stream}, {"text", std::move(text)}});
    };
    streams_.emplace(plan_, parts_.ranks, poller_,
                     RankStreams::Sink{output, [this] { return uplink_.has_room(); },
                                       [this](std::uint64_t piece) {
                                         uplink_.send("input_wanted", {{"piece", piece}});
                                       },
                                       [this](int error) {
                                         uplink_.send("input_closed", {{"error", error}});
                                       }});
    parts_.pipes = streams_->listen_for_later_ranks();
    dup2(open_null().get(), STDIN_FILENO);
    if (self_ == 0) begin_folder_claim(plan_);
    if (joining_) prepare_to_join(address);
    uplink_.reserve_spool(ranks);
    report_start("ready", {{"address", address}, {"remark", attach_to_pbs(plan_, self_)}});
  }

  void prepare_to_join(const Address& address) {
    plan_.hosts[self_].address = address;
    require_same_version(plan_, plan_.hosts[self_]);
    for (const Program& program : plan_.programs) find_executable(plan_, self_, program, 0);
    join_folder_claim(plan_);
  }

  void report_start(const std::string& type, const Json& message) {
    start_report_ = Json::array({type, message});
    uplink_.send(type, message);
  }

  void give_up(const std::string& reason, int status) {
    report_start("failed", {{"reason", reason}, {"status", status}, {"machine", self_}});
    while (!called_off_ && uplink_.may_answer()) turn();
  }

  void start() {
    if (joining_) seek_admission(plan_, parts_, poller_, rejoins_);
    self_ = parts_.self;
    job_end_.machine_gone(self_);
    job_time_ = from_seconds(plan_.age_s);
    engine_.emplace(plan_, std::move(parts_), poller_, clock_,
                    [this](const auto& type, const auto& message) { on_report(type, message); });
    registration_.emplace(plan_, true, !plan_.hosts[self_].local);
    streams_->ask_for_input();
  }

  void serve() {
    while (!engine_->ended()) {
      const Time before = clock_.running();
      turn();
      if (!engine_->suspended()) job_time_ += clock_.running() - before;
      engine_->tick();
      others_.tick();
      if (others_.leader_has_resumed(self_) && !launcher_suspended_) engine_->suspend(false);
      resume_with_others();
      tell_of_following();
      tell_of_output();
      if (plan_.has_teams()) team_output_.follow(uplink_, *engine_, clock_.running());
      watch_stopped_engine();
      stand_in_for_launcher();
      watch_joining();
    }
    Json outcome = engine_->outcome();
    if (outcome.contains("status") && !plan_.is_ensemble()) {
      await_leftovers(outcome);
      note_late_programs(outcome);
    }
    kill_descendants();
    if (self_ == 0 && !outcome.value("started", true)) abandon_folder_claim(plan_);
    streams_->drain();
    registration_.reset();
    while (uplink_.has_backlog()) turn();
    tell_of_output();
    outcome_ = std::move(outcome);
    repeat_state();
    while (!released_ && uplink_.may_answer()) turn();
    if (released_) return;
    uplink_.conclude_alone(outcome_);
    // The launcher still wants the status, if the cut heals or it is only stopped.
    const Time patience = kSilentAfter + from_seconds(plan_.limits.expel_after_s);
    Time since = clock_.running();
    while (!released_ && !called_off_ && !uplink_.launcher_gone() &&
           clock_.running() - since < patience) {
      turn();
      if (uplink_.is_on_hold()) since = clock_.running();
    }
  }

  // Takes turns while `any_left`, for up to `left`. With `spares_pause`, time in which the job's
  // reader takes nothing does not count, and time in which it is too slow counts less.
  void linger(Time left, bool spares_pause, const std::function<bool()>& any_left) {
    for (Time counted_to = clock_.running(); left > 0s && any_left();) {
      const Time before = clock_.running();
      Time held_up{};
      // A look may read all of /proc, and a turn passes on only one pipeful.
      printed_ = child_changed_ = false;
      // The look counts with the first turn.
      for (Time turned_to = counted_to; !child_changed_ && turned_to - before < kTurn;) {
        const bool had_room = uplink_.has_room();
        turn();
        const Time began = std::exchange(turned_to, clock_.running());
        if (!had_room) held_up += turned_to - began;
      }
      const Time since = std::exchange(counted_to, clock_.running());
      left -= counted_to - since;
      if (hurried_ || called_off_) {
        left = std::min(left, kShortLinger);
      } else if (spares_pause) {
        left += spared_of(held_up, printed_);
      }
    }
  }

  void await_leftovers(Json& outcome) {
    const bool succeeded = outcome.at("status") == 0;
    // One that its script has just killed needs a moment to die.
    const Time limit = std::max(from_seconds(plan_.limits.linger_s), kTurn);
    linger(succeeded ? limit : std::min(limit, kShortLinger), succeeded && limit > kTurn, [this] {
      judge_.look();
      return Leftovers::any();
    });
    if (succeeded && plan_.limits.linger_s > 0) note_failed_leftovers(outcome);
    Leftovers leftovers;
    linger(kShortLinger, true, [&] { return leftovers.kill_all_but_readers(); });
    const bool cut_readers = leftovers.kill_all();
    if (succeeded ? leftovers.killed().empty() : !cut_readers) return;
    if (plan_.limits.linger_s > 0) {
      outcome["flaw"] = {
          {"status", 1},
          {"reason", formatted("output may be lost: on {}, a process that a rank left running had "
                               "to be killed; end it in the rank's script, give it longer with "
                               "--linger, or use --linger 0 if it does not matter",
                               plan_.hosts[self_].name)}};
    }
    Json record = new_record(plan_, "leftovers_killed", self_, self_);
    record["cause"] = list_names({leftovers.killed().begin(), leftovers.killed().end()});
    uplink_.publish("events", {{"records", Json::array({record})}});
  }

  void note_failed_leftovers(Json& outcome) {
    linger(kSignalLag, false, [this] { return judge_.may_yet_find(); });
    const std::optional<EndedChild> failed = judge_.failure();
    if (!failed) return;
    const std::string what = describe_failure(*failed, plan_.hosts[self_].name);
    outcome["flaw"] = {{"status", 1}, {"reason", "output may be lost: " + what}};
  }

  // A rank that failed has been judged already, and its program may well have come late.
  void note_late_programs(Json& outcome) {
    if (!late_programs_->any() || !outcome.at("failed_ranks").empty()) return;
    outcome["flaw"] = {
        {"status", 1},
        {"reason", formatted("on {}, a program called MPI_Init after its rank had ended; the "
                             "rank's script must wait for it",
                             plan_.hosts[self_].name)}};
  }

  // Its connections then close, so the job need not wait to expel it.
  void watch_joining() {
    if (!joining_ || job_time_ - from_seconds(plan_.age_s) < kJoinWithin) return;
    engine_->put_down(formatted(
        "it got no vote within {} s; the job must reach its UDP port {}, and have a majority",
        kJoinWithin / 1s, plan_.hosts[self_].address.port));
  }

  // The launcher has had all that was published before this message.
  void tell_of_output() {
    const bool may_grow =
        engine_->has_ranks() || (engine_->has_children() && plan_.limits.linger_s > 0);
    const bool is_held = !may_grow && (streams_->holds_output() || uplink_.has_backlog());
    const OutputState state = may_grow  ? OutputState::kOpen
                              : is_held ? OutputState::kHeld
                                        : OutputState::kWhole;
    const bool is_news = std::exchange(told_output_, state) != state;
    // After the look at the backlog, whose last write may have failed. The launcher may never hear
    // of that from this host.
    if (uplink_.spool_error() != 0 && !std::exchange(told_loss_, true)) engine_->note_lost_output();
    if (engine_->has_ranks() || (!is_held && uplink_.writes_all_here()))
      engine_->release_end(engine_->hold());
    if (std::exchange(told_hold_, engine_->hold()) < engine_->hold() || is_news)
      send_output_state();
  }

  // Once the launcher has this, it can judge by itself if this host falls silent.
  void send_output_state() {
    uplink_.send("output_state", {{"state", told_output_},
                                  {"hold", told_hold_},
                                  {"finalized", engine_ && engine_->last_finalized()}});
  }

  void repeat_state() {
    if (!told_to_start_)
      return uplink_.send(start_report_.at(0).get<std::string>(), start_report_.at(1));
    send_output_state();
    if (plan_.hosts[self_].is_added() && !joining_) uplink_.send("joined", {{"machine", self_}});
    uplink_.send("added_hosts", {{"added", plan_.added_hosts()}});
    if (!flaw_.is_null()) uplink_.send("flaw", flaw_);
    if (!saving_.is_null()) uplink_.send("saving", saving_);
    if (!outcome_.is_null()) return uplink_.send("done", {{"outcome", outcome_}});
    uplink_.send("stopped", {{"stopped", told_stopped_}});
    uplink_.send("following", {{"following", told_following_}});
    if (streams_) streams_->ask_for_input();
  }

  void stand_in_for_launcher() {
    const double limit = plan_.limits.run_timeout_s;
    if (uplink_.attended()) attended_at_ = clock_.running();
    // The job may be complete, with its end held until the hosts have given up on the launcher.
    const bool stands_in = !uplink_.attended() &&
                           (engine_->has_ranks() || clock_.running() - attended_at_ > kSilentAfter);
    if (stands_in && limit > 0 &&
        job_time_ > from_seconds(limit - saving_time_.seconds_ahead(plan_.limits))) {
      warn({{"status", kTimeLimitStatus}, {"reason", time_limit_reason(limit)}}, false, true);
    }
    // A pipe cannot give an error, and an end of file would pass for the input's own.
    if (!uplink_.launcher_gone() || !streams_->input_is_used_up()) return;
    if (streams_->has_had_input()) {
      engine_->abort_job(
          {{"status", 1}, {"reason", "mpiexec was lost, and with it the rest of rank 0's input"}});
    } else {
      uplink_.say_here("mpiexec was lost before rank 0 had any input");
      streams_->end_input();
    }
  }

  void suspend_with_launcher(bool suspended) {
    if (std::exchange(launcher_suspended_, suspended) == suspended) return;
    suspended_at_ = clock_.running();
    uplink_.expect_silence(suspended);
    suspended ? others_.suspend() : others_.resume();
    engine_->suspend(suspended);
  }

  // The order to resume may not get through.
  void resume_with_others() {
    const bool is_cut = uplink_.is_cut() && clock_.running() - suspended_at_ > kTimeToSuspend;
    if (!launcher_suspended_ || !(is_cut || uplink_.is_refused())) {
      awake_.reset();
    } else if (!awake_ || (awake_->complete() && awake_->answered() == 0 &&
                           clock_.running() >= ask_again_at_)) {
      ask_again_at_ = clock_.running() + kBeatInterval;
      awake_.emplace(poller_, plan_.key, at_doubling_distances(plan_, self_)).ask("machine");
    }
    const bool others_run = awake_ && awake_->answered() > 0;
    if (others_run && !uplink_.is_refused()) return suspend_with_launcher(false);
    // Calls are refused by a firewall, or because the launcher is dead. In that case the machines
    // that saw it hang up run already.
    if (launcher_suspended_ && engine_->suspended() == others_run) engine_->suspend(!others_run);
  }

  // Another host's launcher has suspended the job, and this one's runs on.
  void tell_of_following() {
    const bool following = engine_->suspended() && !launcher_suspended_;
    if (std::exchange(told_following_, following) != following) {
      uplink_.send("following", {{"following", following}});
    }
  }

  void turn() {
    const bool ready = poller_.wait(kTurn);
    clock_.advance();
    if (ready) poller_.dispatch();
    uplink_.tick();
    if (streams_) streams_->tick(read_clock());
  }

  void watch_stopped_engine() {
    if (std::exchange(told_stopped_, engine_->stopped()) != engine_->stopped()) {
      uplink_.send("stopped", {{"stopped", told_stopped_}});
    }
    if (!engine_->stopped() || (uplink_.attended() && !plan_.self)) {
      job_end_.rest();
    } else if (job_end_.job_has_ended(clock_.running())) {
      engine_->finish();
    }
  }

  void on_order(const std::string& type, const Json& message) {
    heard_launcher_ = true;
    if (type == "start") {
      for (MachineId id = 0; id < message.at("addresses").size(); ++id) {
        plan_.hosts[id].address = message.at("addresses").at(id);
      }
      told_to_start_ = true;
      rejoins_ = message.value("rejoins", false);
    } else if (type == "release") {
      released_ = true;
    } else if (type == "input_whole") {
      streams_->confirm_end_of_input();
    } else if (type == "signal_ranks") {
      pass_on_signal(message, signal_serials_);
    } else if (!engine_) {
      called_off_ = called_off_ || type == "abort" || type == "finish" || type == "warn";
    } else if (joining_ && (type == "abort" || type == "finish" || type == "warn")) {
      engine_->put_down("it was ended before it had joined");
    } else if (type == "added") {
      engine_->answer_addition(message);
    } else if (type == "release_end") {
      engine_->release_end(message.at("hold"));
    } else if (type == "input") {
      streams_->give_input(message.at("piece"), message.at("text"));
    } else if (type == "abort") {
      hurried_ = true;
      engine_->abort_job(message);
    } else if (type == "warn") {
      warn(message, message.at("member"), !plan_.self);
    } else if (type == "finish") {
      engine_->finish();
    } else if (type == "suspend") {
      suspend_with_launcher(message.at("suspended"));
      if (launcher_suspended_) uplink_.send("suspended");
    } else if (type == "suspend_others" && launcher_suspended_) {
      others_.lead(self_, message.at("machines").get<std::set<MachineId>>());
    }
  }

  // Hosts that no one launcher leads do not reach the time limit at the same moment. Those that are
  // behind must not take the end of this one's ranks for a failure.
  void warn(const Json& order, bool is_member, bool ends_job) {
    const bool is_time_limit = order.at("status") == kTimeLimitStatus;
    const double grace_s = saving_time_.grace_s(plan_.limits, order, to_seconds(job_time_));
    engine_->warn(order, is_member, ends_job || is_time_limit, from_seconds(grace_s));
    if (!is_time_limit || limit_news_ || (uplink_.attended() && !plan_.self)) return;
    const Json news{{"type", "warn"}, {"status", kTimeLimitStatus}, {"reason", order.at("reason")}};
    limit_news_.emplace(poller_, plan_.key, at_doubling_distances(plan_, self_))
        .ask("pass_on", {{"order", news}});
  }

  // The launcher repeats its latest orders after every break.
  void pass_on_signal(const Json& order, std::map<int, std::uint64_t>& serials) {
    const int signal = order.at("signal");
    const std::uint64_t serial = order.at("serial");
    const bool is_new = std::exchange(serials[signal], serial) != serial;
    if (is_new && engine_) engine_->signal_ranks(signal);
  }

  // To a host that has joined the job with a launcher of its own.
  void on_first_launchers_order(const Json& order) {
    if (order.at("type") == "warn") return warn(order, true, true);
    pass_on_signal(order, first_launchers_serials_);
  }

  void on_report(const std::string& type, const Json& message) {
    if (type == "events") uplink_.publish(type, message);
    if (type == "leftover_ended")
      on_leftover({message.at("pid"), message.at("status"), message.at("name")});
    if (type == "secure_output") team_output_.secure(message, *streams_, uplink_);
    if (type == "no_ranks") judge_.note_end_of_ranks(clock_.running());
    if (type == "ranks_ended") judge_.take_account(message.at("well"), message.at("had_sigterm"));
    if (type == "saving") {
      saving_time_.hear(message);
      uplink_.send(type, saving_ = message);
      if (!message.at("verdict").is_null()) warn(message.at("verdict"), true, true);
    }
    if (type == "flaw") uplink_.send(type, flaw_ = message);
    if (type == "machine_added") {
      plan_.hosts.push_back(message.at("host"));
      uplink_.send("added_hosts", {{"added", Json::array({message.at("host")})}});
    }
    if (type == "joined" && std::exchange(joining_, false)) uplink_.send(type, message);
    if (type == "add") pass_on_addition(message);
    if (type == "pass_on") on_first_launchers_order(message.at("order"));
    if (type == "gone") job_end_.machine_gone(message.at("machine"));
    if (type == "follow" &&
        others_.follow(message.at("leader"), Time(message.at("greeted_at").get<Time::rep>()))) {
      engine_->suspend(true);
    }
  }

  void pass_on_addition(const Json& request) {
    if (uplink_.attended()) return uplink_.send("add", request);
    const Json result{{"no_launcher", true}};
    engine_->answer_addition({{"token", request.at("token")}, {"result", result}});
  }

  void on_launcher_gone(const std::string& why) {
    launcher_trouble_ = why;
    if (!engine_) return;
    suspend_with_launcher(false);
    if (plan_.interactive) streams_->end_input();
    // With one machine there is no other for the job to outlive.
    if (plan_.hosts.size() == 1 && plan_.hosts[self_].local) {
      engine_->abort_job({{"status", 1}, {"reason", "mpiexec was killed"}});
    }
  }

  bool is_step_of_launcher() const { return plan_.remote.by_srun && !plan_.hosts[self_].local; }
  bool stands_for_step() const { return is_step_of_launcher() && plan_.remote.signals_only_agents; }

  // Slurm suspends a step by SIGTSTP, and only some seconds later by SIGSTOP.
  void on_steps_signal(int signal) {
    if (!engine_) return;
    if (signal != SIGTSTP && signal != SIGCONT) return engine_->signal_ranks(signal);
    const bool suspended = signal == SIGTSTP;
    if (std::exchange(step_suspended_, suspended) != suspended && !launcher_suspended_)
      engine_->suspend(suspended);
  }

  // A scheduler that drains this host, or its shutdown, must cost the job only this machine.
  void on_signal(int signal) {
    if (engine_) judge_.received(signal, engine_->has_ranks());
    if (signal == SIGINT && stands_for_step()) return on_steps_signal(signal);
    const bool in_step = !plan_.srun_tasks.empty() || is_step_of_launcher();
    if (signal == SIGINT && in_step) return;  // scancel's
    if (signal != SIGCHLD) {
      called_off_ = true;
      if (engine_) signal == SIGTERM ? engine_->evict() : engine_->finish();
      return;
    }
    child_changed_ = true;
    std::string name;
    reap_children(
        [&](pid_t pid, int wait_status) {
          on_child({pid, wait_status, name});
        },
        [&](pid_t pid) { name = program_name_of(pid); });
  }

  void on_child(const EndedChild& child) {
    if (!engine_) return;
    if (engine_->is_own(child.pid)) {
      engine_->child_changed(child.pid, child.wait_status);
      // An engine reaps nothing while it ends.
      if (engine_->ended()) judge_.note_end_of_ranks(clock_.running());
    } else if (WIFEXITED(child.wait_status) || WIFSIGNALED(child.wait_status)) {
      on_leftover(child);
    }
  }

  void on_leftover(const EndedChild& child) {
    judge_.leftover_ended(child, engine_->has_ranks(), clock_.running());
  }

  Plan plan_;
  MachineId self_;
  bool joining_ = plan_.hosts[self_].is_added();  // until it is a member of the running job
  engine::Poller poller_;
  RunningClock clock_{read_clock, kBeatInterval};
  Signals signals_;
  std::optional<Signals> step_signals_;
  LeftoverJudge judge_;
  Uplink uplink_;
  TeamOutput team_output_;
  JobEndProbe job_end_;
  OtherShares others_;
  std::optional<Survey> awake_;
  std::optional<Survey> limit_news_;
  MachineParts parts_;
  std::optional<RankStreams> streams_;
  std::optional<LatePrograms> late_programs_;
  std::optional<EngineProcess> engine_;
  std::optional<Registration> registration_;
  std::string launcher_trouble_ = "it does not answer";
  std::map<int, std::uint64_t> signal_serials_;
  std::map<int, std::uint64_t> first_launchers_serials_;
  Json start_report_;
  Json flaw_;
  Json saving_;
  SavingTime saving_time_;
  Json outcome_;
  Time job_time_{};  // less suspensions
  Time attended_at_{};
  Time suspended_at_{};
  Time ask_again_at_{};
  bool launcher_suspended_ = false;
  bool step_suspended_ = false;
  bool told_following_ = false;
  bool child_changed_ = false;
  bool printed_ = false;
  bool hurried_ = false;
  bool heard_launcher_ = false;
  bool told_to_start_ = false;
  bool rejoins_ = false;  // and nobody has asked for that
  bool called_off_ = false;
  bool released_ = false;
  bool told_stopped_ = false;
  bool told_loss_ = false;
  std::uint64_t told_hold_ = 0;
  OutputState told_output_ = OutputState::kOpen;
};

}  // namespace

int run_agent(Plan plan, MachineId self, Fd launcher) {
  prctl(PR_SET_NAME, "tidelock-agent");
  block_outside_signals();
  adopt_orphans();
  return Agent(std::move(plan), self, std::move(launcher)).run();
}

}  // namespace tidelock::launch
