#include "launch/agent/agent.hpp"

#include <sys/prctl.h>

#include <csignal>

#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/agent/engine_process.hpp"
#include "launch/agent/job_end_probe.hpp"
#include "launch/agent/rank_streams.hpp"
#include "launch/agent/uplink.hpp"
#include "launch/link/remote_start.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"
#include "launch/watch/registry.hpp"
#include "launch/watch/words.hpp"
#include "protocol/data/data_path.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kTurn = 100ms;

class Agent {
 public:
  Agent(Plan plan, MachineId self, Fd launcher)
      : plan_(std::move(plan)),
        self_(self),
        signals_(poller_, {SIGCHLD, SIGTERM, SIGINT}, [this](int signal) { on_signal(signal); }),
        uplink_(plan_, self, poller_, clock_, std::move(launcher),
                {[this](const auto& type, const auto& message) { on_order(type, message); },
                 [this](const std::string& why, int) { on_launcher_lost(why); }}),
        job_end_(plan_, self, poller_) {}

  int run() {
    uplink_.send("hello", {{"machine", self_}});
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
    // dial to each machine, and each rank starts with both ends of two pipes.
    const std::size_t links = protocol::DataPath::most_strands(plan_.job());
    const std::size_t ranks = plan_.ranks_on(self_).size();
    require_descriptors((links + 1) * plan_.hosts.size() + 4 * ranks,
                        formatted("{} with {} here", counted(plan_.hosts.size(), "machine"),
                                  counted(ranks, "rank")));
    starter_.emplace(plan_, self_, poller_, [this](const std::string& reason) {
      if (!engine_) uplink_.send("failed", {{"reason", reason}, {"status", 1}});
    });
    Address address = plan_.hosts[self_].address;
    if (!plan_.interface.empty() && !plan_.on_loopback()) {
      address.ip = interface_address(plan_.interface);
    }
    parts_.self = self_;
    parts_.ranks = specify_ranks(plan_, self_);
    parts_.port = bind_engine_port({plan_.on_loopback() ? address.ip : INADDR_ANY, address.port},
                                   plan_.stand_ins ? 0 : kDefaultPort);
    address.port = local_address(parts_.port.listener).port;
    const auto output = [this](Rank rank, int stream, std::string text) {
      uplink_.publish("output", {{"rank", rank}, {"stream", stream}, {"text", std::move(text)}});
    };
    streams_.emplace(plan_, parts_.ranks, poller_,
                     RankStreams::Sink{output, [this] { return uplink_.has_room(); },
                                       [this] { uplink_.send("input_wanted"); }});
    dup2(open_null().get(), STDIN_FILENO);
    uplink_.send("ready", {{"address", address}});
  }

  void give_up(const std::string& reason, int status) {
    uplink_.send("failed", {{"reason", reason}, {"status", status}, {"machine", self_}});
    while (!called_off_ && uplink_.may_answer()) turn();
  }

  void start() {
    engine_.emplace(plan_, std::move(parts_), poller_, clock_,
                    [this](const auto& type, const auto& message) { on_report(type, message); });
    registration_.emplace(plan_, true, !plan_.hosts[self_].local);
    if (streams_->takes_input()) uplink_.send("input_wanted");
  }

  void serve() {
    while (!engine_->ended()) {
      turn();
      engine_->tick();
      watch_stopped_engine();
    }
    kill_descendants();
    streams_->drain();
    registration_.reset();
    uplink_.send("done", {{"outcome", engine_->outcome()}});
    while (!released_ && uplink_.may_answer()) turn();
    if (!released_) uplink_.conclude_alone(engine_->outcome());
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
      for (MachineId id = 0; id < plan_.hosts.size(); ++id) {
        plan_.hosts[id].address = message.at("addresses").at(id);
      }
      told_to_start_ = true;
    } else if (type == "release") {
      released_ = true;
    } else if (!engine_) {
      called_off_ = called_off_ || type == "abort" || type == "finish";
    } else if (type == "input") {
      streams_->give_input(message.at("text"));
    } else if (type == "abort") {
      engine_->abort_job(message);
    } else if (type == "finish") {
      engine_->finish();
    } else if (type == "signal_ranks") {
      engine_->signal_ranks(message.at("signal"));
    } else if (type == "signal_machine") {
      engine_->signal_machine(message.at("signal"));
    }
  }

  void on_report(const std::string& type, const Json& message) {
    if (type == "events") uplink_.publish(type, message);
    if (type == "gone") job_end_.machine_gone(message.at("machine"));
  }

  void on_launcher_lost(const std::string& why) {
    launcher_trouble_ = why;
    if (streams_) streams_->give_input({});
    // With one machine there is no other for the job to outlive.
    if (engine_ && plan_.hosts.size() == 1 && plan_.hosts[self_].local) {
      engine_->abort_job({{"status", 1}, {"reason", "mpiexec was killed"}});
    }
  }

  // A scheduler that drains this host, or its shutdown, must cost the job only this machine.
  void on_signal(int signal) {
    if (signal != SIGCHLD) {
      called_off_ = true;
      if (engine_) engine_->finish();
      return;
    }
    reap_children([this](pid_t pid, int wait_status) {
      if (starter_) starter_->child_changed(pid, wait_status);
      if (engine_) engine_->child_changed(pid, wait_status);
    });
  }

  Plan plan_;
  MachineId self_;
  engine::Poller poller_;
  RunningClock clock_{read_clock, kBeatInterval};
  Signals signals_;
  Uplink uplink_;
  JobEndProbe job_end_;
  MachineParts parts_;
  std::optional<RemoteStarter> starter_;
  std::optional<RankStreams> streams_;
  std::optional<EngineProcess> engine_;
  std::optional<Registration> registration_;
  std::string launcher_trouble_ = "it does not answer";
  bool heard_launcher_ = false;
  bool told_to_start_ = false;
  bool called_off_ = false;
  bool released_ = false;
  bool told_stopped_ = false;
};

}  // namespace

int run_agent(Plan plan, MachineId self, Fd launcher) {
  prctl(PR_SET_NAME, "tidelock-agent");
  block_signals({SIGHUP, SIGPIPE, SIGTTOU, SIGUSR1, SIGUSR2});
  adopt_orphans();
  return Agent(std::move(plan), self, std::move(launcher)).run();
}

}  // namespace tidelock::launch
