#include "launch/front/launcher.hpp"

#include <algorithm>
#include <csignal>
#include <cstring>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/front/additions.hpp"
#include "launch/front/job_result.hpp"
#include "launch/front/other_hosts.hpp"
#include "launch/front/rejoins.hpp"
#include "launch/front/slurm_drains.hpp"
#include "launch/front/stdin_feed.hpp"
#include "launch/link/job_end_probe.hpp"
#include "launch/link/time_limit.hpp"
#include "launch/machine/strays.hpp"
#include "launch/system/process.hpp"
#include "launch/watch/registry.hpp"
#include "launch/watch/transcript.hpp"
#include "launch/watch/words.hpp"
#include "protocol/attempt_host.hpp"

namespace tidelock::launch {
namespace {

using Entry = Agents::Entry;

// How long the rest may take once the result is known. Agents use force sooner than this.
constexpr Time kFarewell = 6s;
constexpr std::size_t kMostRelays = 3;

class Launcher {
 public:
  explicit Launcher(Plan plan)
      : plan_(std::move(plan)),
        events_file_(open_events_file(plan_.output.events_file)),
        signals_(poller_, {SIGCHLD, SIGINT, SIGTERM, SIGQUIT, SIGTSTP, SIGCONT, SIGUSR1, SIGUSR2},
                 [this](int signal) { on_signal(signal); }),
        agents_(plan_, poller_, clock_,
                {[this](Entry& agent, const auto& type, const auto& message) {
                   on_message(agent, type, message);
                 },
                 [this](Entry& agent) { on_agent_lost(agent); },
                 [this](Entry& agent, const auto& reason) { on_command_failed(agent, reason); }}),
        transcript_(plan_, std::move(events_file_)),
        result_(agents_.entries().size(), plan_.is_ensemble()),
        stdin_(poller_, {[this](std::uint64_t piece, const std::string& text) {
                           Agents::send(agents_.entries().at(plan_.machine_of[0]), "input",
                                        {{"piece", piece}, {"text", text}});
                         },
                         [this](int error) { on_input_failed(error); }}),
        job_end_(plan_, poller_) {}

  int run() {
    while (!is_over()) turn();
    account_for_output();
    if (result_.foretold()) result_.foretell(verdict_of_warning());
    const Json result = result_.get();
    transcript_.show_outcome(result);
    while (interrupted_by_ == 0 && count([](auto& one) { return one.awaits_release; }) > 0 &&
           !has_lost_reader())
      turn();
    for (auto& [id, agent] : agents_.entries()) {
      if (agent.ended) Agents::send(agent, "release");
    }
    const bool may_go_on = !result_.settled() && count(unended) > 0;
    // Hosts that did not hear the order to end can still be stopped with the note.
    if (registration_ && count(unended) > 0 && !result.value("majority", false))
      registration_->abandon();
    agents_.dismiss(!may_go_on);
    registration_.reset();
    return finish_output(result.at("status"));
  }

 private:
  static bool unended(const Entry& agent) { return !agent.ended; }

  double age_s() const { return plan_.age_s + to_seconds(clock_.running() - followed_for_); }
  bool has_lost_reader() { return transcript_.console().error() == EPIPE && !warned_at_; }

  template <class Predicate>
  std::size_t count(Predicate predicate) {
    return std::ranges::count_if(agents_.entries(), [&](const auto& entry) {
      return !entry.second.joining && predicate(entry.second);
    });
  }

  void turn() {
    const Time before = clock_.running();
    const bool ready = poller_.wait(transcript_.console().idle() ? 50ms : 2ms);
    clock_.advance();
    const auto follows = [&](auto& one) {
      return one.following && !one.ended && !agents_.silent(one);
    };
    if (count(follows) > 0) followed_for_ += clock_.running() - before;
    if (ready) poller_.dispatch();
    const std::uint64_t written = transcript_.console().writer().written();
    agents_.tick(has_lost_reader() ? 0 : written);
    transcript_.tick(read_clock());
    stdin_.tick();
    additions_.tick();
    if (started_) rejoins_.tick([this] { return hosts_of_others(); });
    other_hosts_.tick(clock_.running());
    if (!started_ && clock_.running() > from_seconds(plan_.limits.start_timeout_s))
      give_up_starting();
    if (const double limit = plan_.limits.run_timeout_s;
        limit > 0 && age_s() > limit - saving_time_.seconds_ahead(plan_.limits)) {
      reach_time_limit(limit);
    }
    if (started_ && !result_.settled()) slurm_drains_.tick(clock_.running());
    if (warned_at_ && clock_.running() - *warned_at_ > grace_) end_warning();
    if (transcript_.console().error() == EPIPE) on_reader_gone();
    if (stop_by_) stop_when_confirmed();
  }

  bool is_over() {
    if (count(unended) == 0 && rejoins_.any_under_way())
      return job_end_.job_has_ended(clock_.running());
    if (count(unended) == 0) return !goes_on_elsewhere();
    const std::size_t silent = count([&](auto& one) { return !one.ended && agents_.silent(one); });
    if (result_.settled()) {
      if (!farewell_at_) {
        farewell_at_ = clock_.running() + kFarewell;
        agents_.start_no_more();
        agents_.wake_agents();
        agents_.broadcast("finish");
      }
      // A slow reader may be all that holds up the ranks' filters.
      if (!transcript_.console().idle() && interrupted_by_ == 0 && !result_.imposed())
        farewell_at_ = clock_.running() + kFarewell;
      return count(unended) == silent || (clock_.running() > *farewell_at_ && !hears_leftovers());
    }
    const auto frozen = [&](auto& one) {
      return !one.ended && one.stopped && !agents_.silent(one);
    };
    if (!started_ || !result_.nothing_runs(count(frozen), silent)) {
      job_end_.rest();
      told_no_contact_ = false;
      return false;
    }
    if (count(frozen) > 0) {
      for (auto& [id, agent] : agents_.entries()) {
        if (frozen(agent)) Agents::send(agent, "finish");
      }
      return false;
    }
    if (goes_on_elsewhere()) return false;
    if (result_.has_verdict() || agents_.srun_has_ended()) return true;
    // The job may be suspended, or this host cut off. Only closed ports prove that it has ended.
    tell_of_silence();
    return job_end_.job_has_ended(clock_.running());
  }

  std::vector<Host> hosts_of_others() {
    std::vector<Host> hosts = other_hosts_.hosts();
    for (MachineId place = 0; place < plan_.hosts.size(); ++place) {
      if (!agents_.entries().contains(place)) hosts.push_back(plan_.hosts[place]);
    }
    return hosts;
  }

  void tell_of_silence() {
    if (std::exchange(told_no_contact_, true)) return;
    transcript_.console().say(
        formatted("no host of the job answers; still waiting. If it runs on, its output goes to {}",
                  plan_.spool_name("HOST")));
  }

  bool goes_on_elsewhere() {
    if (plan_.self || result_.has_majority()) return false;
    using Sign = OtherHosts::Sign;
    Sign best = Sign::kOver;
    const std::vector<MachineId> machines = other_hosts_.machines();
    for (const MachineId machine : machines) {
      if (result_.is_outlived(std::to_string(machine))) continue;
      const auto ended = [&](const Json& outcome) {
        result_.expect_another();
        note_outcome(machine, outcome);
      };
      best = std::max(best, other_hosts_.follow(machine, clock_.running(), ended));
    }
    const bool awaits_silent =
        best == Sign::kSilent && !result_.has_verdict() && !result_.imposed();
    if (best != Sign::kOver) result_.note_contact(best == Sign::kRuns);
    if (awaits_silent) tell_of_silence();
    const bool any_runs =
        best == Sign::kRuns || awaits_silent || other_hosts_.machines() != machines;
    if (!result_.imposed()) return any_runs;
    if (!others_stop_by_) {
      others_stop_by_ = clock_.running() + kFarewell;
      other_hosts_.stop();
    }
    return any_runs && clock_.running() < *others_stop_by_;
  }

  // One that has retired says nothing of how the rest will end.
  void note_outcome(MachineId machine, const Json& outcome) {
    const bool is_moot = outcome.value("retired", false) && !plan_.self;
    if (is_moot && outcome.contains("flaw")) result_.note_flaw(outcome.at("flaw"));
    result_.add(std::to_string(machine), is_moot ? Json{{"lost", ""}} : outcome);
  }

  void account_for_output() {
    if (!started_) return;
    std::vector<JobResult::LastWord> hosts;
    for (const auto& [place, agent] : agents_.entries()) {
      if (agent.joining) continue;
      hosts.push_back({.machine = id_of(agent),
                       .name = name(agent),
                       .has_ended = plan_.hosts[place].local ? !agent.hung_up : agent.ended,
                       .hung_up = agent.hung_up,
                       .output = agent.output,
                       .finalized = agent.finalized});
    }
    const Strings unheard = result_.account_for_output(hosts, plan_.limits.linger_s > 0);
    if (unheard.empty()) return;
    transcript_.console().say(formatted("no last word from {}; any further output is there, in {}",
                                        list_names(unheard), plan_.spool_name("HOST")));
  }

  // Freeing large windows takes time, and an agent that is doing so still has output to send.
  bool hears_leftovers() {
    return clock_.running() <
               *farewell_at_ + 10 * kFarewell + from_seconds(plan_.limits.linger_s) &&
           count([&](auto& one) { return !one.ended && !agents_.silent(one); }) > 0;
  }

  void on_message(Entry& agent, const std::string& type, const Json& message) {
    if (message.contains("spooled") && !std::exchange(agent.spool_told, true)) {
      transcript_.console().say(
          formatted("{} could not reach mpiexec for a while; its output from then is there, in {}",
                    name(agent), plan_.spool_name(name(agent))));
    }
    if (message.contains("spool_error") && !std::exchange(agent.loss_told, true)) {
      transcript_.console().say(formatted("{} lost output that it could write to no file: {}",
                                          name(agent), std::strerror(message.at("spool_error"))));
      result_.note_flaw({{"status", 1}, {"reason", "some output was lost"}});
    }
    if (type == "output" || type == "events") {
      transcript_.show(type, message);
      agent.unwritten.emplace_back(agent.received, transcript_.console().writer().taken());
      if (type == "events") note_losses(message.at("records"));
    } else if (type == "hello") {
      repeat_orders(agent);
    } else if (type == "ready") {
      if (const std::string remark = message.at("remark");
          !remark.empty() && !std::exchange(told_remark_, true)) {
        transcript_.console().say(formatted("on {}: {}", name(agent), remark));
      }
      on_ready(agent, message.at("address"));
    } else if (type == "add") {
      additions_.request(agent, message, result_.settled() || result_.foretold());
    } else if (type == "joined") {
      on_joined(agent, message.at("machine"));
    } else if (type == "failed") {
      if (agent.joining) return additions_.fail(agent, message.at("reason"));
      const bool own = message.contains("machine") && !plan_.stand_ins;
      end_job(message.at("status"),
              (own ? "on " + name(agent) + ": " : "") + message.at("reason").get<std::string>());
    } else if (type == "added_hosts") {
      if (other_hosts_.learn(message.at("added")) && registration_) write_note();
    } else if (type == "flaw") {
      result_.note_flaw(message);
    } else if (type == "done") {
      on_ended(agent, message.at("outcome"));
      agent.awaits_release = true;
    } else if (type == "saving") {
      saving_time_.hear(message);
      if (!message.at("verdict").is_null()) follow_stop(message.at("verdict"));
    } else if (type == "stopped") {
      agent.stopped = message.at("stopped");
    } else if (type == "suspended") {
      agent.suspended = true;
    } else if (type == "following") {
      agent.following = message.at("following");
    } else if (type == "input_wanted") {
      stdin_.want(message.at("piece"));
    } else if (type == "input_closed") {
      if (message.at("error") != 0) return on_input_failed(message.at("error"));
      Agents::send(agent, "input_whole");
    } else if (type == "output_state") {
      agent.output = message.at("state");
      agent.finalized = message.at("finalized");
      if (message.at("hold") != 0)
        Agents::send(agent, "release_end", {{"hold", message.at("hold")}});
    }
  }

  void note_losses(const Json& records) {
    for (const Json& record : records) {
      if (record.at("event") == "machine_expelled" || record.at("event") == "machine_crashed" ||
          record.at("event") == "machine_retired") {
        result_.outlived(to_text(record.at("machine")));
      }
    }
  }

  // Hosts that this launcher does not hear may have expelled the machine too.
  void warn(Entry& agent) {
    const auto unheard = [&](const Entry& one) {
      return !one.ended && agents_.silent(one) && !result_.is_outlived(key_of(one));
    };
    Json order = *result_.foretold();
    order["member"] = !plan_.self && !result_.is_outlived(key_of(agent)) && count(unheard) == 0;
    Agents::send(agent, "warn", std::move(order));
  }

  // For an agent that calls late, or again.
  void repeat_orders(Entry& agent) {
    if (started_) Agents::send(agent, "suspend", {{"suspended", stop_by_.has_value()}});
    for (const auto& [signal, order] : signal_orders_) Agents::send(agent, "signal_ranks", order);
    if (result_.foretold()) warn(agent);
    if (result_.imposed()) Agents::send(agent, "abort", *result_.imposed());
    if (result_.settled() || (agent.joining && agent.ended)) Agents::send(agent, "finish");
  }

  void on_ready(Entry& agent, Address address) {
    plan_.hosts[agent.machine].address = address;
    agent.ready = true;
    if (agent.joining) {
      const bool rejoins = rejoins_.is_trying(plan_.hosts[agent.machine]);
      return Agents::send(agent, "start", {{"addresses", Json::array()}, {"rejoins", rejoins}});
    }
    if (result_.settled() || count([](const Entry& one) { return !one.ready; }) > 0) return;
    started_ = true;
    if (plan_.members.empty()) transcript_.record_start();
    write_note();
    if (!registration_->problem().empty()) {
      transcript_.console().say("tidelock jobs will not list this job: " +
                                registration_->problem());
    }
    Json addresses = Json::array();
    for (const Host& host : plan_.hosts) addresses.push_back(host.address);
    agents_.broadcast("start", {{"addresses", addresses}});
  }

  void write_note() {
    const bool runs_here = std::ranges::all_of(plan_.hosts, &Host::local) || plan_.self;
    Plan whole = plan_;
    if (!plan_.self) std::ranges::copy(other_hosts_.hosts(), std::back_inserter(whole.hosts));
    // The first hosts stay, since their places are their numbers.
    std::erase_if(whole.hosts, [this](const Host& host) {
      return host.is_added() && result_.is_outlived(std::to_string(host.added_as));
    });
    registration_ = std::make_unique<Registration>(whole, runs_here, true);
  }

  void on_joined(Entry& agent, MachineId id) {
    if (agent.ended) return;
    if (agent.joining) result_.expect_another();
    additions_.succeed(agent, id);
    rejoins_.joined(agent);
    write_note();
    repeat_orders(agent);
  }

  void on_ended(Entry& agent, const Json& outcome) {
    if (agent.joining) return additions_.fail(agent, why_it_did_not_join(outcome));
    if (std::exchange(agent.ended, true)) return;
    note_outcome(id_of(agent), outcome);
    job_end_.machine_gone(id_of(agent));
    rejoins_.ended(agent, outcome);
    if (outcome.contains("ordered")) end_job(outcome.at("ordered"));
    const std::string why = outcome.value("lost", "");
    if (why.empty() || result_.settled()) return;
    const std::string line = formatted("on {}: {}", name(agent), why);
    if (outcome.at("started")) {
      transcript_.console().say(line);
    } else {
      end_job(1, line);
    }
  }

  // A connection to another host can break while its machine runs on.
  void on_agent_lost(Entry& agent) {
    if (started_ && !plan_.hosts[agent.machine].local) return;
    if (!agent.ended) agent.hung_up = true;
    on_ended(agent, {{"lost", "its agent ended"}, {"started", started_}});
  }

  // An agent outlives its ssh, but not its srun.
  void on_command_failed(Entry& agent, const std::string& reason) {
    if (agent.joining) return additions_.fail(agent, reason);
    if (!started_) return end_job(1, formatted("cannot start {}: {}", name(agent), reason));
    if (!plan_.remote.by_srun || agent.ended || result_.settled()) return;
    transcript_.console().say(formatted("Slurm ended the step on {}: {}", name(agent), reason));
  }

  void give_up_starting() {
    Strings missing;
    for (const auto& [id, agent] : agents_.entries()) {
      if (!agent.ready) missing.push_back(name(agent));
    }
    end_job(1, formatted("{} did not come up within {} s (--start-timeout)", list_names(missing),
                         plan_.limits.start_timeout_s));
  }

  void begin_warning(const Json& verdict) {
    if (warned_at_) return;
    warned_at_ = clock_.running();
    grace_ = from_seconds(saving_time_.grace_s(plan_.limits, verdict, age_s()));
    result_.foretell(verdict);
    spool_.set_name(plan_.spool_name("mpiexec"));
    transcript_.console().fall_back_on(spool_);
    agents_.wake_agents();
    for (auto& [id, agent] : agents_.entries()) warn(agent);
    other_hosts_.pass_on(SIGTERM, "warn", verdict);
  }

  void reach_time_limit(double limit) {
    if (result_.settled()) return;
    const Json verdict{{"status", kTimeLimitStatus}, {"reason", time_limit_reason(limit)}};
    started_ ? begin_warning(verdict) : end_job(verdict);
  }

  // The engines have decided that the whole job stops, and end it once its work is on disk.
  void follow_stop(const Json& verdict) {
    begin_warning(verdict);
    result_.foretell(verdict);
  }

  // The job or its grace may end before the engines have called it a stop.
  Json verdict_of_warning() const {
    Json verdict = *result_.foretold();
    if (saving_time_.has_savers && !plan_.self && verdict.at("status") != kTimeLimitStatus)
      verdict["status"] = protocol::kUnfinishedStatus;
    return verdict;
  }

  // The shutdown of a host sends SIGTERM too, so with --self it ends only that host's share.
  void end_warning() {
    const Json verdict = verdict_of_warning();
    if (!plan_.self || verdict.at("status") == kTimeLimitStatus) return end_job(verdict);
    result_.impose(verdict.at("status"), verdict.at("reason"));
  }

  void end_job(const Json& verdict) { end_job(verdict.at("status"), verdict.at("reason")); }

  void end_job(int status, const std::string& reason) {
    if (result_.settled()) return;
    result_.impose(status, reason);
    agents_.broadcast("abort", {{"status", status}, {"reason", reason}});
  }

  void on_input_failed(int error) {
    end_job(1, formatted("cannot read the input: {}", std::strerror(error)));
  }

  // As after `| head`. A job on several hosts takes it as the loss of its launcher, and goes on.
  // But the SIGTERM that warns a job may kill its reader too, a moment before or after.
  void on_reader_gone() {
    if (warned_at_) {
      if (std::exchange(told_of_reader_, true)) return;
      return transcript_.console().say(
          formatted("the reader of the job's output has gone; the rest is in {}",
                    plan_.spool_name("mpiexec")));
    }
    if (!reader_gone_at_) reader_gone_at_ = clock_.running();
    if (clock_.running() - *reader_gone_at_ < kSignalLag && !result_.settled()) return;
    if (!plan_.stand_ins && !result_.settled()) _exit(128 + SIGPIPE);
    end_job(128 + SIGPIPE, "the reader of the job's output has gone");
  }

  void on_signal(int signal) {
    if (!plan_.srun_tasks.empty() && signal != SIGCHLD) return;  // Slurm signals the ranks itself
    if (signal == SIGCHLD) {
      agents_.reap();
    } else if (signal == SIGUSR1 || signal == SIGUSR2) {
      if (started_) forward(signal);
    } else if (signal == SIGTSTP) {
      suspend();
    } else if (signal == SIGCONT) {
      resume();
    } else {
      interrupt(signal);
    }
  }

  void suspend() {
    stop_by_ = clock_.running() + kTimeToSuspend;
    relay_at_ = clock_.running() + kBeatInterval;
    for (auto& [id, agent] : agents_.entries()) {
      agent.suspended = false;
      // The resumption would wake an expelled machine too, perhaps to save its old work.
      if (agent.stopped && result_.is_outlived(key_of(agent))) Agents::send(agent, "finish");
    }
    if (started_) agents_.broadcast("suspend", {{"suspended", true}});
    stop_when_confirmed();
  }

  // A host that missed the order would run on alone, and lose its majority.
  void stop_when_confirmed() {
    // A scheduler may have stopped and resumed this process meanwhile, and a stop erases SIGCONT.
    signals_.take_all();
    if (!stop_by_) return;
    std::vector<MachineId> awaited;
    for (const auto& [place, agent] : agents_.entries()) {
      if (!agent.joining && !agent.suspended && !agent.ended && !plan_.hosts[place].local)
        awaited.push_back(id_of(agent));
    }
    const bool waits =
        started_ && !result_.settled() && clock_.running() < *stop_by_ && !awaited.empty();
    if (relay_at_ && (!waits || clock_.running() >= *relay_at_)) relay_suspension(awaited);
    if (waits) return;
    raise(SIGSTOP);
    resume();
    // Before the agents' reports: a SIGTERM that they had too may have ended the job meanwhile.
    signals_.take_all();
  }

  // By a few hosts, since the first may be as far from them as this one is.
  void relay_suspension(std::vector<MachineId> machines) {
    relay_at_.reset();
    std::ranges::copy(other_hosts_.machines(), std::back_inserter(machines));
    if (machines.empty() || plan_.self) return;  // a share orders all the others by itself
    std::size_t relays = 0;
    for (auto& [place, agent] : agents_.entries()) {
      if ((agent.suspended || plan_.hosts[place].local) && !agent.joining && !agent.ended &&
          !result_.is_outlived(key_of(agent)) && relays++ < kMostRelays)
        Agents::send(agent, "suspend_others", {{"machines", machines}});
    }
  }

  void resume() {
    if (std::exchange(stop_by_, std::nullopt) && started_)
      agents_.broadcast("suspend", {{"suspended", false}});
  }

  void forward(int signal) {
    signal_orders_[signal] = {{"signal", signal}, {"serial", ++signals_forwarded_}};
    agents_.broadcast("signal_ranks", signal_orders_[signal]);
    other_hosts_.pass_on(signal, "signal_ranks", signal_orders_[signal]);
  }

  // SIGTERM is a scheduler's warning, on which ranks may save their work.
  void interrupt(int signal) {
    interrupted_by_ = signal;
    const bool own_share = plan_.self && signal == SIGTERM;
    const Json verdict{
        {"status", 128 + signal},
        {"reason", formatted("{} was ended by signal {} ({}) to {}",
                             own_share ? "this host's share" : "the job", signal, strsignal(signal),
                             plan_.is_ensemble() ? "tidelock ensemble" : "mpiexec")}};
    if (result_.settled()) {
      if (!own_share) agents_.broadcast("abort", verdict);  // so that none waits for filters
    } else if (signal != SIGTERM || !started_) {
      end_job(verdict);
    } else if (!terminated_at_) {
      terminated_at_ = clock_.running();
      begin_warning(verdict);
    } else if (clock_.running() - *terminated_at_ > kSameSignal) {
      end_warning();
    }
  }

  // Waits for a slow reader, though not against the user's wish.
  int finish_output(int status) {
    transcript_.close_events();
    const Time patience = read_clock() + 1s;
    while (!transcript_.console().idle()) {
      if (interrupted_by_ != 0 && read_clock() > patience)
        _exit(status != 0 ? status : 128 + interrupted_by_);
      if (poller_.wait(1ms)) poller_.dispatch();
    }
    const int error = transcript_.console().error();
    if (error == 0 || error == EPIPE) return status;
    transcript_.console().say(formatted("some output was lost: {}", std::strerror(error)));
    return status != 0 ? status : 1;
  }

  const std::string& name(const Entry& agent) const { return plan_.hosts[agent.machine].name; }
  MachineId id_of(const Entry& agent) const { return plan_.id_at(agent.machine); }
  // A host that joins again keeps its name.
  std::string key_of(const Entry& agent) const { return std::to_string(id_of(agent)); }

  Plan plan_;
  Fd events_file_;
  engine::Poller poller_;
  RunningClock clock_{read_clock, kBeatInterval};
  Signals signals_;
  Agents agents_;
  Additions additions_{plan_, agents_, clock_};
  Spool spool_{{plan_.programs[0].directory, "/tmp"}};
  Transcript transcript_;
  JobResult result_;
  Rejoins rejoins_{plan_, agents_, additions_, result_, poller_, clock_};
  StdinFeed stdin_;
  JobEndProbe job_end_;
  OtherHosts other_hosts_{plan_, poller_};
  SlurmDrains slurm_drains_{plan_, poller_};
  std::unique_ptr<Registration> registration_;
  std::map<int, Json> signal_orders_;  // the latest for each signal
  std::uint64_t signals_forwarded_ = 0;
  Time followed_for_{};
  SavingTime saving_time_;
  Time grace_{};  // once warned
  bool started_ = false;
  bool told_remark_ = false;  // most hosts would make the same
  bool told_no_contact_ = false;
  int interrupted_by_ = 0;
  bool told_of_reader_ = false;
  std::optional<Time> reader_gone_at_;
  std::optional<Time> warned_at_;  // for SIGTERM or the time limit
  std::optional<Time> terminated_at_;
  std::optional<Time> stop_by_;  // after Ctrl-Z
  std::optional<Time> relay_at_;
  std::optional<Time> others_stop_by_;
  std::optional<Time> farewell_at_;
};

}  // namespace

int run_launcher(Plan plan) {
  block_signals({SIGPIPE});
  return Launcher(std::move(plan)).run();
}

}  // namespace tidelock::launch
