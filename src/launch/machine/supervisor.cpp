#include "launch/machine/supervisor.hpp"

#include <sys/epoll.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/clock.hpp"
#include "engine/net/roll_call.hpp"
#include "launch/machine/admin_desk.hpp"
#include "launch/machine/news.hpp"
#include "launch/machine/rank_processes.hpp"

namespace tidelock::launch {
namespace {

// An agent that does not keep up costs records, and never the engine's memory.
constexpr std::size_t kMostUnsentBytes = 8 << 20;

class MachineSupervisor final : public engine::Supervisor {
 public:
  MachineSupervisor(const Plan& plan, MachineParts& parts)
      : plan_(plan),
        self_(parts.self),
        agent_(poller_, std::move(parts.agent),
               {[this](const auto& type, const auto& message) { on_order(type, message); }}),
        home_(plan.stand_ins && !parts.ranks.empty() ? parts.ranks.back().processors
                                                     : std::nullopt),
        ranks_(std::move(parts.ranks)),
        news_(plan, parts.self) {}

  void start(engine::Engine& engine) override {
    engine_ = &engine;
    desk_.emplace(plan_, self_, engine, poller_, ranks_, agent_);
    engine.poller().watch(poller_.fd(), EPOLLIN, [this](std::uint32_t) {
      if (poller_.wait(0s)) poller_.dispatch();
    });
    agent_.send("running");
    if (home_) sched_setaffinity(0, sizeof(cpu_set_t), &*home_);
    ranks_.prepare(engine);
  }

  void start_ranks() override { ranks_.start(); }

  void tick() override {
    const Time now = read_clock();
    ranks_.tick(now);
    desk_->tick(now);
    send_news();
  }

  void rank_attached(Rank rank, pid_t pid) override { ranks_.attached(rank, pid); }
  void rank_corrupted(Rank rank) override { ranks_.signal(rank, SIGKILL); }
  void dismiss_ranks() override { ranks_.dismiss(); }

  void machine_changed(MachineId machine, protocol::MachineState state) override {
    news_.machine_changed(machine, state, read_clock());
    if (is_final(state)) agent_.send("gone", {{"machine", machine}});
  }

  void rank_failed(const protocol::RankEnd& end) override { news_.rank_failed(end); }

  void lock_event(const protocol::LockEvent& event) override { news_.lock_event(event); }
  void admin_connected(Fd connection) override { desk_->admit(std::move(connection)); }

  void finish(const protocol::Verdict& verdict) {
    send_news();
    tell_last("outcome", news_.outcome(verdict));
    ranks_.terminate();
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
    if (type == "signal") ranks_.signal_all(message.at("signal"));
  }

  void send_news() {
    Json records = news_.take();
    if (records.empty() || agent_.unsent_bytes() > kMostUnsentBytes) return;
    agent_.send("events", {{"records", std::move(records)}});
  }

  const Plan& plan_;
  MachineId self_;
  engine::Poller poller_;  // for the channels, which outlive the engine
  engine::Engine* engine_ = nullptr;
  Channel agent_;
  std::optional<cpu_set_t> home_;  // keeps the engines of stand-ins off each other's processors
  RankProcesses ranks_;
  News news_;
  std::optional<AdminDesk> desk_;
};

std::size_t count_host_processes(const Plan& plan, MachineId self) {
  const auto shares_host = [&](MachineId machine) {
    const std::uint32_t ip = plan.hosts[machine].address.ip;
    return ip == plan.hosts[self].address.ip || is_loopback(ip);
  };
  std::size_t count = 0;
  for (MachineId machine = 0; machine < plan.hosts.size(); ++machine) count += shares_host(machine);
  for (const MachineId machine : plan.machine_of) count += shares_host(machine);
  return count;
}

}  // namespace

std::vector<int> MachineParts::descriptors() const {
  std::vector<int> all{port.listener.get(), port.datagrams.get(), agent.get()};
  for (const RankSpec& spec : ranks) {
    all.insert(all.end(), {spec.input.get(), spec.output.get(), spec.errors.get()});
  }
  return all;
}

void run_machine(const Plan& plan, MachineParts parts) {
  prctl(PR_SET_NAME, "tidelock-engine");
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  unblock_all_signals();
  block_signals({SIGPIPE, SIGTTOU, SIGHUP, SIGINT, SIGUSR1, SIGUSR2});
  dup2(open_null().get(), STDIN_FILENO);

  MachineSupervisor supervisor(plan, parts);
  try {
    const Job job = plan.job();
    engine::Setup setup{
        .job = job,
        .self = parts.self,
        .session = engine::roll_call(parts.port.datagrams.get(), job, parts.self, plan.key,
                                     from_seconds(plan.limits.start_timeout_s)),
        .listener = std::move(parts.port.listener),
        .datagrams = std::move(parts.port.datagrams),
        .host_processes = count_host_processes(plan, parts.self)};
    supervisor.finish(engine::run(std::move(setup), supervisor));
  } catch (const std::exception& error) {
    supervisor.tell_last("error", {{"reason", error.what()}});
  }
}

}  // namespace tidelock::launch
