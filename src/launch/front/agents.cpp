#include "launch/front/agents.hpp"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "base/clock.hpp"
#include "launch/agent/agent.hpp"
#include "launch/plan/key.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {

Agents::Agents(Plan& plan, engine::Poller& poller, const RunningClock& clock, Handlers handlers,
               Start start)
    : plan_(plan), poller_(poller), clock_(clock), handlers_(std::move(handlers)) {
  if (start == Start::kAll) start_all();
}

void Agents::start_all() {
  const std::size_t count = plan_.self ? 1 : plan_.hosts.size();
  require_descriptors(plan_.stand_ins ? count : 2 * count, "the job's machines");
  std::vector<MachineId> remote;
  for (MachineId id = 0; id < plan_.hosts.size(); ++id) {
    if (plan_.self && id != *plan_.self) continue;
    Entry& agent = entries_[id];
    agent.machine = id;
    plan_.hosts[id].local ? fork_agent(agent) : remote.push_back(id);
  }
  if (!remote.empty()) starter().add(remote);
}

Agents::Entry& Agents::add(const Host& host) {
  const auto id = static_cast<MachineId>(plan_.hosts.size());
  plan_.hosts.push_back(host);
  Entry& agent = entries_[id] = {.machine = id, .joining = true};
  if (host.local) {
    auto [own_end, agent_end] = socket_pair();
    local_agents_.insert(start_local_agent(plan_, id, agent_end));
    attach(agent, std::move(own_end));
  } else {
    starter().add({id});
  }
  return agent;
}

RemoteStarter& Agents::starter() {
  if (starter_) return *starter_;
  listener_ = listen_on(plan_.remote.launcher);
  plan_.remote.launcher = local_address(listener_.get());
  plan_.remote.key = random_key();
  poller_.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept_caller(); });
  return starter_.emplace(plan_, poller_, [this](MachineId machine, const std::string& reason) {
    handlers_.command_failed(entries_.at(machine), reason);
  });
}

void Agents::fork_agent(Entry& agent) {
  std::pair<Fd, Fd> ends = socket_pair();
  local_agents_.insert(fork_group({ends.second.get()}, [&] {
    return run_agent(plan_, agent.machine, std::move(ends.second));
  }));
  attach(agent, std::move(ends.first));
}

void Agents::attach(Entry& agent, Fd socket) {
  agent.channel = std::make_unique<Channel>(
      poller_, std::move(socket),
      Channel::Handlers{[this, &agent](const auto& type, const auto& message) {
                          on_message(agent, type, message);
                        },
                        [this, &agent](const std::string&, int) { handlers_.lost(agent); }});
}

void Agents::accept_caller() {
  Fd socket(accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket) return;
  // The oldest stranger makes room, so that idle connections cannot use up the descriptors.
  callers_.remove_if([](const Caller& old) { return old.channel && !old.channel->is_open(); });
  if (callers_.size() > 2 * entries_.size() + 64) {
    callers_.erase(std::ranges::find(callers_, nullptr, &Caller::agent));
  }
  Caller& caller = callers_.emplace_back();
  const auto heard = [this, &caller](const auto& type, const auto& message) {
    on_caller_message(caller, type, message);
  };
  const auto lost = [this, &caller](const std::string&, int error) {
    if (caller.agent == nullptr) return;
    caller.agent->hung_up = error == 0 || error == EPIPE;  // the latter for a write after its close
    handlers_.lost(*caller.agent);
  };
  caller.channel =
      std::make_unique<Channel>(poller_, std::move(socket), Channel::Handlers{heard, lost},
                                Cipher(plan_.remote.key, Cipher::Side::kAnswerer));
}

void Agents::on_caller_message(Caller& caller, const std::string& type, const Json& message) {
  if (caller.agent == nullptr) {
    Entry& agent = entries_.at(message.at("machine"));
    agent.channel = std::move(caller.channel);
    callers_.remove_if([&](const Caller& earlier) { return earlier.agent == &agent; });
    caller.agent = &agent;
    agent.hung_up = false;
    beat(agent);
    starter_->has_called(agent.machine);
  }
  on_message(*caller.agent, type, message);
}

void Agents::on_message(Entry& agent, const std::string& type, const Json& message) {
  agent.last_heard = clock_.running();
  if (message.contains("number")) {
    // After a break, an agent repeats all that it has not had acknowledged.
    if (message.at("number") <= agent.received) return;
    agent.received = message.at("number");
  }
  handlers_.message(agent, type, message);
}

void Agents::send(Entry& agent, std::string_view type, Json message) {
  if (agent.channel) agent.channel->send(type, std::move(message));
}

void Agents::broadcast(std::string_view type, const Json& message) {
  for (auto& [id, agent] : entries_) send(agent, type, message);
}

// A local agent is only ever slow, since this host's kernel would report its end.
bool Agents::silent(const Entry& agent) const {
  if (plan_.hosts[agent.machine].local) return false;
  return !agent.channel || agent.hung_up || clock_.running() - agent.last_heard > kSilentAfter;
}

void Agents::start_no_more() {
  if (starter_) starter_->start_no_more();
}

void Agents::beat(Entry& agent) {
  send(agent, "beat", {{"received", agent.received}, {"shown", agent.acknowledged}});
}

void Agents::wake_agents() const {
  for (const pid_t agent : local_agents_) kill(agent, SIGCONT);
}

void Agents::tick(std::uint64_t written) {
  const bool due = clock_.running() >= next_beat_;
  if (due) next_beat_ = clock_.running() + kBeatInterval;
  for (auto& [id, agent] : entries_) {
    bool news = false;
    for (; !agent.unwritten.empty() && agent.unwritten.front().second <= written;
         agent.unwritten.pop_front()) {
      agent.acknowledged = agent.unwritten.front().first;
      news = true;
    }
    if (agent.unwritten.empty() && std::exchange(agent.awaits_release, false))
      send(agent, "release");
    if (news || (due && agent.channel && agent.channel->unsent_bytes() == 0)) {
      beat(agent);
    }
  }
}

void Agents::reap() {
  reap_children([this](pid_t pid, int wait_status) {
    if (WIFEXITED(wait_status) || WIFSIGNALED(wait_status)) local_agents_.erase(pid);
    if (starter_) starter_->child_changed(pid, wait_status);
  });
}

std::size_t Agents::count_children() const {
  return local_agents_.size() + (starter_ ? starter_->running() : 0);
}

// Slurm takes a while to see off many steps, so this waits for as long as children keep exiting.
void Agents::wait_for_children(Time patience) {
  Time deadline = read_clock() + patience;
  for (std::size_t left = count_children(); left > 0 && read_clock() < deadline;) {
    if (poller_.wait(100ms)) poller_.dispatch();
    if (std::exchange(left, count_children()) > count_children())
      deadline = read_clock() + patience;
  }
}

void Agents::dismiss(bool by_force) {
  if (listener_) poller_.forget(listener_.get());
  listener_.reset();
  wait_for_children(1s);
  if (!by_force) return;
  if (starter_) starter_->signal_all(SIGTERM);
  wait_for_children(1s);
  // This process may have other children, such as the reader of its output.
  if (starter_) starter_->signal_all(SIGKILL);
  for (const pid_t agent : local_agents_) kill_group(agent);
}

}  // namespace tidelock::launch
